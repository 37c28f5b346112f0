package lower

import (
	"fmt"
	"strings"
	"testing"
)

func TestABlockThatGoesOnCannotSetItsFlag(t *testing.T) {
	for block, isRefused := range map[string]bool{
		`Try(flag); x := x - 2; if (x < 0) { flag := TRUE; x := x + 2 }`:         true,
		`Try(flag); flag := x < 0; x := 1`:                                       true,
		`Try(flag); Raise(flag); x := 1`:                                         true,
		`Try(flag); flag := TRUE || x := 1`:                                      true,
		`Try(flag); for (i \in 1..2) { x := x + 1; flag := TRUE }`:               true,
		`Try(flag); either { flag := TRUE } or { skip }; x := 1`:                 true,
		`Try(flag); if (x = 0) { Try(flag); x := 1 \div x }; x := 2`:             true,
		`Try(flag); if (x = 0) { Confine(f, {"a"}, flag); f["b"] := 1 }; x := 2`: true,
		`Confine(f, {"a"}, flag); flag := TRUE; f["a"] := 1`:                     true,
		`Confine(f, {"a"}, flag); if (x = 0) { Try(flag); x := 1 }; f["a"] := 1`: true,

		`Try(flag); x := x - 2; if (x < 0) { x := x + 2; flag := TRUE }`:         false,
		`Try(flag); if (x < 0) { flag := TRUE }; if (~flag) { x := 1 }`:          false,
		`Try(flag); if (x = 0) { Try(other); x := 1 \div x }; x := 2`:            false,
		`Try(flag); Confine(f, {"a"}, flag); for (i \in 1..2) { f["a"] := i }`:   false,
		`Confine(f, {"a"}, flag); Try(flag); f["a"] := 1 \div x; x := 1`:         false,
		`if (x = 0) { Try(flag); x := 1 \div x }; flag := flag \/ x < 0; x := 1`: false,
	} {
		opts, _ := writeChunk(t, fmt.Sprintf(`(* --mpcal M { macro Raise(v) { v := TRUE }
			variables f = "a" :> 0, x = 0, flag = FALSE, other = FALSE; process (P = 1) { l: %s } } *)`+"\n", block))
		opts.Contain = true
		if _, err := Load(opts); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "this may set `flag`") {
			t.Errorf("%s gives %v", block, err)
		}
		opts.Vet = false
		if _, err := Load(opts); err != nil {
			t.Errorf("a cluster that has %s cannot be opened: %v", block, err)
		}
	}
}
