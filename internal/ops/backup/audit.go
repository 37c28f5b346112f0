package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"instep/runtime/data"
)

// This file finds the store's accounts that need an operator, in a backup of one moment. Transfers.tla and
// Receipts.tla define the rows.

// FlawKind says what is wrong with an account.
type FlawKind string

// The kinds.
const (
	Undebited  FlawKind = "undebited"  // only the payee's group has the transfer
	Uncredited FlawKind = "uncredited" // only the payer's has
	Untraced   FlawKind = "untraced"   // the payer's has, and the payee's could not say
	Stuck      FlawKind = "stuck"      // the payer is locked for a transfer that nothing will end
	Negative   FlawKind = "negative"   // the counter is below 0, as no transfer may leave one
)

// Flaw is a half-made transfer, or an account that transfers may have left wrong.
type Flaw struct {
	Kind FlawKind `json:"kind"`
	// Key is the payer, or the counter. Only a transfer has an ID and a Payee.
	Key   string `json:"key"`
	ID    string `json:"id,omitempty"`
	Payee string `json:"payee,omitempty"`
	// Amount is the transfer's, what is reserved, or the counter's value.
	Amount string `json:"amount"`
}

func (f Flaw) String() string {
	transfer := fmt.Sprintf("the transfer %q of %s from %q to %q", f.ID, f.Amount, f.Key, f.Payee)
	switch f.Kind {
	case Undebited:
		return transfer + " is credited, but not debited"
	case Uncredited:
		return transfer + " is debited, but not credited"
	case Untraced:
		return transfer + " is debited, and may not be credited"
	case Stuck:
		return fmt.Sprintf("%q is locked for good, with %s reserved", f.Key, f.Amount)
	}
	return fmt.Sprintf("%q is negative: %s", f.Key, f.Amount)
}

// receiptKinds has the flaw that each kind of Receipts.tla's rows shows if it is alone.
var receiptKinds = map[int64]FlawKind{1: Undebited, 2: Uncredited, 3: Untraced}

// transferName stands for a payer, an id, a payee and an amount.
type transferName [16]byte

func nameOf(words ...[]byte) transferName {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", words))
	return transferName(sum[:])
}

// auditor has what a first pass over a file has found.
type auditor struct {
	time int64
	// surplus counts each transfer's debits less its credits, unless that is 0.
	surplus  map[transferName]int
	underWay map[transferName]bool
	// causes counts the messages and reminders that may end a transfer of each payer.
	causes map[string]int64
}

// audit lists the flaws, in order.
func (r *reader) audit(ctx context.Context) (flaws []Flaw, err error) {
	a := auditor{r.time, map[transferName]int{}, map[transferName]bool{}, map[string]int64{}}
	pass := func(parts [][]place, visit func(record)) {
		err = cmp.Or(err, r.eachFrameOf(slices.Clone(parts), func(_ int, payload []byte) error { return cmp.Or(ctx.Err(), eachRecord(payload, visit)) }))
	}
	pass([][]place{r.messages}, a.noteMessage)
	pass(r.parts, a.noteRow)
	pass(r.parts, func(entry record) {
		if flaw, found := a.flawOf(entry); found {
			flaws = append(flaws, flaw)
		}
	})
	slices.SortFunc(flaws, func(a, b Flaw) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Key, b.Key), cmp.Compare(a.ID, b.ID))
	})
	return flaws, err
}

func (a *auditor) noteMessage(message record) {
	switch words := unpack(message.value()); {
	case string(words[0]) == "transfer.credit" && len(words) > 8:
		a.causes[string(words[8])]++
	case string(words[0]) == "transfer.settle" && len(words) > 8, string(words[0]) == "transfer.retry":
		a.causes[string(words[1])]++
	}
}

func (a *auditor) noteRow(entry record) {
	table, place, row := partsOf(entry)
	if kind, words := a.receiptIn(table, row); kind == Undebited || kind == Uncredited {
		name := nameOf(words...)
		if a.surplus[name] += map[FlawKind]int{Undebited: -1, Uncredited: 1}[kind]; a.surplus[name] == 0 {
			delete(a.surplus, name)
		}
	} else if table == alarmTable && len(place) == 6 {
		a.causes[string(place[1])]++
	} else if table == "v" && len(row) == 2 {
		if slip := unpack(row[1]); len(slip) == 6 {
			a.underWay[nameOf(place[1], slip[0], slip[2], slip[3])] = true
		}
	}
}

func (a *auditor) flawOf(entry record) (Flaw, bool) {
	table, _, row := partsOf(entry)
	if kind, words := a.receiptIn(table, row); kind != "" {
		name := nameOf(words...)
		return Flaw{kind, string(words[0]), string(words[1]), string(words[2]), string(words[3])},
			kind == Untraced || a.surplus[name] != 0 && !a.underWay[name]
	} else if table == "_l" && len(row) >= 5 {
		// A record's fields are stored in the order of their names.
		key, open, queued, reserved := string(entry.key()), intIn(row[1]), intIn(row[2]), intIn(row[3])
		return Flaw{Kind: Stuck, Key: key, Amount: fmt.Sprint(reserved)}, open > queued+a.causes[key]
	} else if entry.isRow() || len(entry.value()) > 20 {
		return Flaw{}, false
	}
	value := string(entry.value())
	return Flaw{Kind: Negative, Key: string(entry.key()), Amount: value}, strings.HasPrefix(value, "-") && data.IsInt(value)
}

// receiptIn gives a row's kind, and its payer, id, payee and amount, if it is one of Receipts.tla that no group may have dropped.
func (a *auditor) receiptIn(table string, row [][]byte) (FlawKind, [][]byte) {
	const ok = 1
	if table != "_i" || len(row) != 7 || intIn(row[0]) < a.time || intIn(row[2]) != ok {
		return "", nil
	} else if words := unpack(row[4]); len(words) == 4 {
		return receiptKinds[intIn(row[3])], words
	}
	return "", nil
}

// partsOf takes a table's row apart. It gives nothing for another record.
func partsOf(entry record) (table string, place, row [][]byte) {
	if !entry.isRow() || entry.isExpiry() {
		return "", nil, nil
	}
	both := unpack(entry.value())
	place = unpack(both[0])
	return string(place[0]), place, unpack(both[1])
}

// intIn reads a packed integer. Another design's word may be longer than any.
func intIn(word []byte) int64 { return data.UnpackInt(string(word[:min(len(word), 8)])) }
