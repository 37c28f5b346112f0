package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/front/lower"
)

func TestHoldsFixOneMomentOnlyIfTheToolKeepsBothRules(t *testing.T) {
	for _, test := range []struct{ waits, heeds string }{{"TRUE", "TRUE"}, {"FALSE", "TRUE"}, {"TRUE", "FALSE"}} {
		config := filepath.Join(t.TempDir(), "Moment.cfg")
		must(t, os.WriteFile(config, fmt.Appendf(nil, `SPECIFICATION Spec INVARIANT OneMoment PROPERTY NobodyStaysBlocked
			CONSTANTS Groups = {1, 2, 3} Writes = 1 Attempts = 2 WaitsForAll = %s HeedsFailure = %s`, test.waits, test.heeds), 0o600))
		model, err := lower.Load(lower.Options{Module: "testdata/Moment.tla", Config: config})
		must(t, err)
		found, err := explore.Check(t.Context(), model, explore.Options{Workers: 2})
		must(t, err)
		t.Logf("%+v: %s, %d states", test, found.Verdict, found.Distinct)
		if sound := test.waits == test.heeds; sound && found.Verdict != explore.OK || !sound && found.Violated != "OneMoment" {
			t.Errorf("%+v gives %s", test, found.Verdict)
		}
	}
}
