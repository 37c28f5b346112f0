---- MODULE threads ----
(* Two processes of one node get each tick, in a queue and in a set with addresses. One of them stops after the first. *)
EXTENDS Integers, Sequences
Rounds == 30
(* --algorithm threads {
    variables queue = [p \in {"starter", "worker"} |-> <<>>], wire = {};
    process (Ticker = "ticker") variables n = 0; {
    tick: while (n < Rounds) {
            n := n + 1;
            queue := [p \in DOMAIN queue |-> Append(queue[p], n)];
            wire := wire \cup {[to |-> "starter", n |-> n], [to |-> "worker", n |-> n]};
        }
    }
    process (Starter = "starter") {
    first: await queue[self] # <<>>;
        queue[self] := Tail(@);
        with (m \in {m \in wire : m.to = self}) { wire := wire \ {m}; };
    }
    process (Worker = "worker") variables seen = 0; {
    work: while (seen < Rounds) {
            await queue[self] # <<>>;
            seen := Head(queue[self]);
            queue[self] := Tail(@);
            with (m \in {m \in wire : m.to = self}) { wire := wire \ {m}; };
        }
    }
} *)
====
