\* A maximum differs on a part of the set.
\* check fails: maximum.tla:8:.*comes out differently on a node's copy
---- MODULE maximum ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm maximum {
    variable msgs = {};
    process (bidder \in 1..2) { a: msgs := msgs \cup {self} }
    process (judge = 3) variable best = 0; { b: await msgs # {}; with (all = msgs) best := CHOOSE x \in all : \A y \in all : x >= y }
} *)
Safe == best <= 2
====
---- CONFIG maximum ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
