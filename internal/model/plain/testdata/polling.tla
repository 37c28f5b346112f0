\* A message that has not come may still have been sent.
\* check fails: invariant Safe is violated
---- MODULE polling ----
EXTENDS Naturals
(* --algorithm polling {
    variables box = [n \in 1..3 |-> {}];
    process (sender = 1) { a: box[3] := @ \cup {"ping"} || box[2] := @ \cup {"sent"} }
    process (relay = 2) { b: await box[2] # {}; box[3] := @ \cup {"sent"} }
    process (reader = 3) variable missed = FALSE; { c: await "sent" \in box[3]; missed := "ping" \notin box[3] }
} *)
Safe == ~missed
====
---- CONFIG polling ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
