\* A set merges two equal messages, and a network need not.
\* check fails: invariant Safe is violated
---- MODULE twice ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm twice {
    variable box = [n \in 1..2 |-> {}];
    process (sender = 1) { a: box[2] := @ \cup {"ping"}; b: box[2] := @ \cup {"ping", "end"} }
    process (counter = 2) variable count = 0; {
    c: await "end" \in box[2];
    d: while (TRUE) { with (m \in box[2]) { box[2] := @ \ {m}; count := count + 1 } }
    }
} *)
Safe == count <= 2
====
---- CONFIG twice ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
