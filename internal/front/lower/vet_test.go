package lower

import (
	"strings"
	"testing"
)

// A cluster's copy of its design cannot be edited, and verify and upgrade must still load it.
func TestOnlyVettingRefusesTextThatIsIgnored(t *testing.T) {
	const body = "{ a: x := 1 } } *)\n"
	for said, chunk := range map[string]string{
		"where it does not count": "(* --algorithm M { variables x = 0; \\* not @durable\n" + body,
		"belongs to no variable":  "(* --algorithm M { variables x = 0;\n\\* @durable\n" + body,
		"is not supported":        "\\* PlusCal options (noDoneDisjunct)\n(* --algorithm M { variables x = 0;\n" + body,
		"can rule out a state":    "VARIABLE x\nSpec == x = 0 /\\ [][x' = 1]_x /\\ [](x = 0)\n-- M.cfg --\nSPECIFICATION Spec\n",
	} {
		opts, _ := writeChunk(t, "\n"+chunk)
		if _, err := Load(opts); err == nil || !strings.Contains(err.Error(), said) {
			t.Errorf("vetting gives %v, and not %q", err, said)
		}
		opts.Vet = false
		if _, err := Load(opts); err != nil {
			t.Errorf("without vetting: %v", err)
		}
	}
}
