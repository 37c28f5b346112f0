\* A message that goes round by another node can come first.
\* check fails: invariant Safe is violated
---- MODULE overtaking ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm overtaking {
    variable q = [n \in 1..3 |-> <<>>];
    process (first = 1) { a: q[3] := Append(q[3], "direct"); b: q[2] := Append(q[2], "go") }
    process (second = 2) { c: await q[2] # <<>>; q[3] := Append(q[3], "relayed") }
    process (third = 3) variable seen = "direct"; { d: await q[3] # <<>>; seen := Head(q[3]) }
} *)
Safe == seen = "direct"
====
---- CONFIG overtaking ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
