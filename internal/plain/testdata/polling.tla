\* An empty mailbox does not show that nothing was sent.
\* check fails: invariant Safe is violated
---- MODULE polling ----
EXTENDS Naturals
(* --algorithm polling {
    variables box = [n \in 1..2 |-> {}], missed = FALSE, sent = FALSE;
    process (sender = 1) { a: box[2] := @ \cup {"ping"}; sent := TRUE }
    process (reader = 2) { b: await box[2] = {}; missed := sent }
} *)
Safe == ~missed
====
---- CONFIG polling ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
