\* A send overwrites a slot.
\* refused: slots.tla:7:.*changes slot here
---- MODULE slots ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm slots {
    variable slot = [n \in 1..2 |-> 0];
    process (p \in 1..2) { a: slot[3 - self] := self; b: await slot[self] # 0 }
} *)
Safe == slot[1] # 1
====
---- CONFIG slots ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
