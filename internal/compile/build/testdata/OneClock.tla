---- MODULE OneClock ----
EXTENDS Integers, Instep
(* --mpcal OneClock {
    archetype A(ref clock) variables now = 0; { l: now := clock; }
    variables time = 0; \* ERROR 2 nodes share time in the model
    process (P \in 1..2) == instance A(ref time) mapping time via Clock;
} *)
====
