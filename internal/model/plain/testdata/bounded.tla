\* A sender looks into the mailbox of another.
\* refused: bounded.tla:7:.*reads messages of q here that are for another process.*CONSTRAINT
---- MODULE bounded ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm bounded {
    variable q = [n \in 1..2 |-> <<>>];
    process (producer = 1) { a: while (TRUE) { await Len(q[2]) < 2; q[2] := Append(q[2], 1) } }
    process (consumer = 2) { b: while (TRUE) { await q[self] # <<>>; q[self] := Tail(q[self]) } }
} *)
Safe == Len(q[2]) < 3
====
---- CONFIG bounded ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
