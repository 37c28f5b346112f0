\* Boxes whose keys have three parts, of which a reader tests the first.
\* ends with: got = {2}
---- MODULE lanes ----
EXTENDS Naturals, Sequences
Nodes == {1, 2}
Lanes == Nodes \X Nodes \X {"high", "low"}
(* --algorithm lanes {
    variables chan = [l \in Lanes |-> {}];

    fair process (Node \in Nodes) variable got = {}; {
    greet: chan[3 - self, self, "high"] := @ \cup {self};
    take:  while (got = {}) {
             got := UNION {IF l[1] = self THEN chan[l] ELSE {} : l \in Lanes};
           }
    }
} *)
Right == \A n \in Nodes : got[n] \subseteq {3 - n}
====
---- CONFIG lanes ----
INVARIANT Right
PROPERTY Termination
====
