\* A process reads the label of another.
\* refused: labels.tla:7:.*reads pc here
---- MODULE labels ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm labels {
    variable box = [n \in 1..2 |-> {}];
    process (p \in 1..2) { a: box[3 - self] := @ \cup {1}; b: await box[self] # {} /\ pc[3 - self] # "a" }
} *)
Safe == box[1] # {2}
====
---- CONFIG labels ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
