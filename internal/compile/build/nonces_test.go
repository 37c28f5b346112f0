package build

import (
	"strings"
	"testing"
)

func TestNoncesComeFromOneCount(t *testing.T) {
	const shared = "process (P \\in {1, 2}) == instance Peer(ref a) mapping @1 via Nonce;"
	for processes, isRefused := range map[string]bool{
		shared: false,
		shared + "process (Q = 3) == instance Peer(ref a) mapping @1 via Nonce;":       false,
		shared + "process (Q = 3) == instance Peer(ref b) mapping @1 via Nonce;":       true,
		"process (P = 1) == instance Peer(0) mapping @1 via Nonce;":                    false,
		"process (P \\in {1, 2}) == instance Peer(0) mapping @1 via Nonce;":            true,
		"process (P \\in {1, 2}) == instance Keyed(ref c[_]) mapping @1[_] via Nonce;": true,
	} {
		_, err := generate(Options{Project: written(t, map[string]string{"peers.tla": `---- MODULE peers ----
EXTENDS Integers, Instep
(* --mpcal peers {
    archetype Peer(ref fresh) variables mine = 0; { draw: mine := fresh; }
    archetype Keyed(ref fresh[_]) variables own = 0; { take: own := fresh[self]; }
    variables a = 0, b = 0, c = <<0, 0>>;
    ` + processes + `
} *)
====`})})
		if isRefused != (err != nil) || err != nil && !strings.Contains(err.Error(), "equal nonces") {
			t.Errorf("%s gives %v", processes, err)
		}
	}
}
