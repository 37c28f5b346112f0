\* Bags with operators of the author's own, a token that is there at the start, and a constraint on counters.
\* ends with: rounds = 2
---- MODULE pouches ----
EXTENDS Integers, TLC, FiniteSets
CONSTANT N
Node == 0..N-1
Plus(B, x) == IF x \in DOMAIN B THEN [e \in DOMAIN B |-> IF e = x THEN B[e] + 1 ELSE B[e]]
              ELSE [e \in DOMAIN B \cup {x} |-> IF e = x THEN 1 ELSE B[e]]
Less(B, x) == IF x \in DOMAIN B
              THEN IF B[x] = 1 THEN [e \in DOMAIN B \ {x} |-> B[e]] ELSE [B EXCEPT ![x] = @ - 1]
              ELSE B
(* --algorithm pouches {
    variables pouch = [n \in Node |-> IF n = 0 THEN [type |-> "baton", sum |-> 0] :> 1 ELSE <<>>];
    define {
        give(p, to, m) == [p EXCEPT ![to] = Plus(@, m)]
        drop(p, to, m) == [p EXCEPT ![to] = Less(@, m)]
        relay(p, from, old, to, new) == [p EXCEPT ![from] = Less(@, old), ![to] = Plus(@, new)]
        pending(p, n) == DOMAIN p[n]
    }
    fair+ process (peer \in Node)
    variables awake \in BOOLEAN, owed = 0, rounds = 0;
    {
    l: while (TRUE) {
        either { when awake; with (to \in Node \ {self}) { pouch := give(pouch, to, [type |-> "work"]) }; owed := owed + 1 }
        or { with (m \in pending(pouch, self)) { when m.type = "work"; owed := owed - 1; awake := TRUE; pouch := drop(pouch, self, m) } }
        or { awake := FALSE }
        or { with (t \in pending(pouch, self)) {
                when t.type = "baton" /\ rounds < 2;
                pouch := relay(pouch, self, t, (self + 1) % N, [t EXCEPT !.sum = IF self = 0 THEN 0 ELSE @ + owed]);
                rounds := rounds + 1 } }
       }
    }
} *)
Small == \A n \in Node : owed[n] \in -1..1 /\ \A m \in DOMAIN pouch[n] : pouch[n][m] <= 1
OneBaton == Cardinality({n \in Node : \E m \in DOMAIN pouch[n] : m.type = "baton"}) = 1
====
---- CONFIG pouches ----
CONSTANT N = 3
CONSTRAINT Small
INVARIANT OneBaton
====
