package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWhatFailsBehindAMacroIsContained(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "relay.tla"), []byte(`---- MODULE relay ----
EXTENDS Integers, Instep
(* --mpcal relay {
    mapping macro Ratio {
        read { with (old = $variable) { $variable := old - 1; yield 100 \div old; } }
        write { if ($value > 7) { assert FALSE; }; yield $variable + 1 \div $value; }
    }
    archetype Relay(ref port[_], ref net[_], ref cast, ref boxes[_], ref ratio[_]) variables failed = FALSE, got = 0; {
    serve:
        while (TRUE) {
            either {
                with (r = port[self], to = r.body % 10) {
                    if (r.body >= 0) {
                        Try(failed);
                        if (r.body < 10) { net[to] := 1; }
                        else if (r.body < 20) { cast := [to |-> {1, to}, body |-> 1]; }
                        else if (r.body < 40) { boxes[<<to, r.body \div 10>>] := 1; }
                        else if (r.body < 50) { ratio[self] := to; }
                        else { got := ratio[self]; };
                    };
                    port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> IF failed THEN 0 ELSE 1];
                };
            } or { got := net[self]; } or { got := boxes[<<self, 2>>]; };
        };
    }
    variables
        clients = Ports({1, 2}),  \* @type: Int -> Int;
        links = Links({1, 2, 3}), boxed = Links({1, 2} \X {2}), ratios = [n \in {1, 2} |-> 0];
    process (Node \in {1, 2}) == instance Relay(ref clients[_], ref links[_], ref links, ref boxed[_], ref ratios[_])
        mapping @1[_] via Port mapping @2[_] via Link mapping @3 via Multicast mapping @4[_] via Link mapping @5[_] via Ratio;
    process (Client = 3) { ask: clients[1] := PortSend(clients[1], 1, 0, 2); }
} *)
====`), 0o600))
	c := up(t, dir, "--unchecked")
	c.converse(0, "2 -> 1", "3 -> 0", "12 -> 1", "17 -> 0", "22 -> 1", "23 -> 0", "32 -> 0", "1 -> 1")
	c.converse(0, "50 -> 0", "40 -> 0", "48 -> 0", "41 -> 1", "50 -> 1", "50 -> 0")
	c.verify()
}
