package resize_test

import (
	"errors"
	"testing"

	"instep/internal/selftest/known"
)

// Machines m2 and m3 are stopped, and keep their memory. They return while the only machine that knows of their replacement is off.
func TestReplacedMachinesThatReturnAsAMajorityConfirmNothing(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, loneGroup)
	for _, name := range []string{"m2", "m3"} {
		f.spawn(tool, "down", "--dir", f.dir(name)).ends(0)
	}
	f.requireSaid(f.instep("replace", "m2=127.0.0.4", "m3=127.0.0.5").ends(3), "never run again")
	f.cutPower("m1")
	f.start("m2")
	f.start("m3")
	f.eventually("the replaced machines confirm a write, as is known", func() bool { return f.anyAnswers("m2", "OK", "SET", "k", "v") })
	known.Issue(t, "replaced-machines-return-as-a-majority", errors.New("they have confirmed a write that their replacements will never see"))
}
