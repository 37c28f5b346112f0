package subject

import "testing"

func TestAStateThatHardlyChangesIsNoPass(t *testing.T) {
	for changed, lacks := range map[int]bool{3: true, 90: false} {
		r := Reach{Judged: 1000, Commands: []*Command{{Name: "post", Judged: 1000, Changed: changed}}, runs: 100}
		if signs := r.lackOfValid(); (signs != nil) != lacks {
			t.Errorf("%d changes in 100 runs give %q", changed, signs)
		}
	}
}
