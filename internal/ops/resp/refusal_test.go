package resp

import "testing"

func TestARedirectGivesAnAddressThatCanBeDialled(t *testing.T) {
	for text, want := range map[string]string{
		"MOVED 12 127.0.0.1:7000": "127.0.0.1:7000",
		"MOVED 12 ::1:7000":       "[::1]:7000",
		"ASK 12 fd00::5:7001":     "[fd00::5]:7001",
		"MOVED 12 db.example:1":   "db.example:1",
	} {
		if refusal, addr := Classify(text); refusal != NeverApplied || addr != want {
			t.Errorf("%s gives %v and %q", text, refusal, addr)
		}
	}
}
