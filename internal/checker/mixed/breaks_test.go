package mixed_test

import (
	"slices"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
)

// The new version frees a lock that the old one has marked as orphaned. That does harm only if the holder's connection broke.
func TestConnectionsBreakInAMixedModel(t *testing.T) {
	const (
		faults = "CONSTANT MaxCrashes = 1"
		frees  = "[[migration]]\nname = 'frees'\nforward.holder = 'IF old.holder < 0 THEN 0 ELSE old.holder'\n"
	)
	lenient := []string{"isFree = holder = 0", "isFree = holder <= 0"}
	deaf := []string{
		", ref closed[_]", "", "with (c = closed[self]) { if (c = holder) { holder := -1; }; };", "await FALSE;",
		"ref clients[_], ref clients[_]", "ref clients[_]", " mapping @2[_] via PortClosed", "", faults, "",
	}
	for name, test := range map[string]struct {
		settings  string
		old, next []string
		want      explore.Verdict
	}{
		"a migration":                         {frees, nil, nil, explore.Invariant},
		"another mark":                        {"", nil, slices.Concat(lenient, []string{"holder := -1", "holder := 1"}), explore.Invariant},
		"only the old version reads closings": {"", nil, slices.Concat(lenient, deaf), explore.Invariant},
		"a check that has no faults":          {"", slices.Concat(lenient, []string{faults, ""}), slices.Concat(lenient, []string{faults, ""}), explore.OK},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireVerdict(t, versionOf(t, "testdata/lock", "", test.old...), versionOf(t, "testdata/lock", test.settings, test.next...), test.want, "")
		})
	}
}

// The migration wipes one total, with no break. The states with breaks that are as near as that one are more than the budget.
func TestBreaksTakeNothingFromTheSearchWithoutThem(t *testing.T) {
	t.Parallel()
	const wraps = "[[migration]]\nname = 'wraps'\nforward.total = 'IF old.total % 3572 = 0 THEN 0 ELSE old.total'\n"
	old, next := versionOf(t, "testdata/keypad", ""), versionOf(t, "testdata/keypad", wraps)
	report, err := mixed.Check(t.Context(), old, next, mixed.Options{Options: explore.Options{Workers: 2}, Effort: 0.1})
	if must(t, err); report.Verdict != explore.Invariant || report.Runs[0].Steps > 0 {
		t.Errorf("after %v, the check gives %s", report.Runs, report.Result)
	}
}

// Only a reply of the new version can show that the migration has lost the total.
func TestAClientThatKeepsItsConnectionIsHeardAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	keeping := []string{
		"100 * self + asked, 1,", "self, asked,", "100 * self + asked", "self", "{1, 2, 3, 4, 5, 6, 7}", "{1}",
		"{ highest := r.body; };", "{ highest := r.body; } else { highest := -1; };", "total >= highest", "highest >= 0",
	}
	for total, want := range map[string]explore.Verdict{"0": explore.Invariant, "old.total + 1": explore.OK} {
		migration := "[[migration]]\nname = 'm'\nforward.total = '" + total + "'\n"
		requireVerdict(t, versionOf(t, "testdata/keypad", "", keeping...), versionOf(t, "testdata/keypad", migration, keeping...), want, "")
	}
}
