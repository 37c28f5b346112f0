\* Processes share a flag.
\* refused: lock.tla:7:.*reads held here
---- MODULE lock ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm lock {
    variable held = FALSE;
    process (p \in 1..2) { a: await ~held; held := TRUE; b: held := FALSE }
} *)
Safe == held \in BOOLEAN
====
---- CONFIG lock ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
