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

// The translator obeys no option after one that it does not allow, and translates all the same.
func TestOptionsThatTheTranslatorDropsAreRefused(t *testing.T) {
	for options, isRefused := range map[string]bool{
		"wf, nof": true, "lineWidth 100, wf": true, "nocfg, termination": true, "-unixEOL, sf": true,
		"wf, lineWidth 100": false, "-lineWidth 100, wf": false, "-nocfg -termination, nof": false, "wf, wf": false,
	} {
		opts, _ := writeChunk(t, "\n\\* PlusCal options ("+options+")\n(* --algorithm M { variables x = 0; { a: x := 1 } } *)\n")
		if _, err := Load(opts); (err != nil) != isRefused {
			t.Errorf("(%s) gives %v", options, err)
		}
	}
}

func TestAConstantBesideFairnessIsAllowed(t *testing.T) {
	for conjunct, isRefused := range map[string]bool{
		`\A i \in {1} : i # 0 /\ WF_x(x' = 1)`:                false,
		`\A i \in {1} : x # i /\ WF_x(x' = 1)`:                true,
		`\A i \in {1} : (i = 0 /\ WF_x(x' = 1)) \/ [](x = 0)`: true,
	} {
		opts, _ := writeChunk(t, "\nVARIABLE x\nSpec == x = 0 /\\ [][x' = 1]_x /\\ "+conjunct+"\n-- M.cfg --\nSPECIFICATION Spec\n")
		if _, err := Load(opts); (err != nil) != isRefused {
			t.Errorf("%s gives %v", conjunct, err)
		}
	}
}
