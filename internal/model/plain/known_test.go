package plain_test

import (
	"errors"
	"strings"
	"testing"

	"instep/internal/selftest/known"
)

// misjudged is an error if report has the wrong one of the two verdicts. Any third fails the test.
func misjudged(t *testing.T, report, right, wrong string) error {
	t.Helper()
	if strings.Contains(report, wrong) {
		return errors.New(report)
	}
	expect(t, right, report)
	return nil
}

func TestAnyNumberedClientPasses(t *testing.T) {
	for name, wait := range map[string]string{
		"it tidies up after a drop":     orGiveUp("TAKE; if (m.id = id) { got := m.v } else { got := -2 }; tidy: if (m.v > 0) { m := [id |-> 0, v |-> 0] }"),
		"it tidies up, and gives up":    orGiveUp("TAKE; if (m.id = id) { got := m.v }; tidy: if (m.v > 0) { m := [id |-> 0, v |-> 0] }"),
		"it compares with the last":     orGiveUp("TAKE; if (m.id > id - 1) { got := m.v } else { got := -2 }"),
		"it drops a range":              orGiveUp(`TAKE; if (m.id \in 1..id-1) { got := -2 } else { got := m.v }`),
		"it subtracts":                  orGiveUp("TAKE; if (m.id - id = 0) { got := m.v } else { got := -2 }"),
		"any drop may end as a timeout": orGiveUp(`TAKE; if (m.id \div id = 1) { got := m.v }`),
		"any drop may lead to a retry":  orGiveUp(`TAKE; if (m.id \div id = 1) { got := m.v }`) + `; retry: if (got = -1 /\ left > 1) { left := 1; goto send }`,
		"it files by number":            "either { TAKE; filed[m.id] := m.v } or { goto done }; use: got := filed[id]",
		"it searches what it has kept":  `either { TAKE; heap := heap \cup {m} } or { goto done }; use: got := IF \E x \in heap : x.id = id THEN 1 ELSE 0`,
		"it looks at the type first":    orGiveUp("TAKE; if (m.v = 2) { if (m.id = id) { got := 1 } }"),
		"it doubles the numbers":        orGiveUp("TAKE; if (2 * m.id > 2 * id - 1) { got := m.v }"),
	} {
		t.Run(name, func(t *testing.T) {
			known.Issue(t, "numbered-clients-are-refused-as-late", misjudged(t, checkDoubling(t, "sequence", "", wait), isOK, isLate))
		})
	}
}

func TestAClientMayAcknowledgeWhatItDrains(t *testing.T) {
	const wait = "if (behind > 0) { TAKE; " + tell + "; behind := behind - 1; goto wait }; own: either { TAKE; got := m.v } or { behind := behind + 1 }"
	known.Issue(t, "a-draining-client-that-acknowledges-is-refused", misjudged(t, checkDoubling(t, "sequence", withSink, wait), isOK, isLate))
}

func TestAClientMayNotConfirmAfterADrop(t *testing.T) {
	for name, wait := range map[string]string{
		"the number is lower": orGiveUp("TAKE; if (m.id < id) { got := 1 } else { got := m.v - 1 }"),
		"it is no veto":       orGiveUp(`TAKE; if (m.id = id /\ m.v = 2) { got := 0 } else { got := 1 }`),
	} {
		t.Run(name, func(t *testing.T) {
			known.Issue(t, "a-client-that-confirms-after-a-drop-passes", misjudged(t, checkDoubling(t, "sequence", "", wait), isLate, isOK))
		})
	}
}

func TestAUsedAnswerIsFoundHoweverItIsRead(t *testing.T) {
	const wait = `await \E x \in answers : x.id = id; got := IF \E x \in answers : x.v = 2 THEN 1 ELSE 0`
	known.Issue(t, "a-search-of-a-growing-set-finds-a-used-answer", misjudged(t, checkDoubling(t, "set", "", wait), isLate, isOK))
}
