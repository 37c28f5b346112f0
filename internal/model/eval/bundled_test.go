package eval_test

import (
	"testing"

	"instep/internal/front/lower"
	"instep/internal/model/eval"
)

// The checks of these designs have numbers too small to meet their limits.
func TestBundledDesignsRefuseWhatDoesNotFit(t *testing.T) {
	for _, c := range []struct{ design, config, claim string }{
		{"register", "register", `Specified(9223372036854775803, [op |-> "add", n |-> 10, expect |-> 0]).reply.result = "invalid"`},
		{"register", "register", `Specified(9223372036854775803, [op |-> "add", n |-> 4, expect |-> 0]).reply.result = "ok"`},
		{"replicated", "weight", `HasRoom({}, 1, "") /\ ~HasRoom({}, 1, "x")`},
	} {
		dir := "../../../designs/" + c.design + "/"
		loaded, err := lower.Open(lower.Options{Module: dir + c.design + ".tla", Config: dir + c.config + ".cfg"})
		if err != nil {
			t.Fatal(err)
		}
		claim, err := loaded.Expr("claim", c.claim)
		if err != nil {
			t.Fatal(err)
		}
		if v, err := eval.New(loaded.Design).Machine().Const(claim); err != nil || !v.Bool() {
			t.Errorf("%s is %v, %v", c.claim, v, err)
		}
	}
}
