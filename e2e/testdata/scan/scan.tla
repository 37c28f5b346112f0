---- MODULE scan ----
(* A node that spends its time going through a sequence. *)
EXTENDS Integers, Sequences
(* --mpcal scan {
    archetype Adder() variables items = [i \in 1..100000 |-> i], positive = TRUE;
    {
    run:
        while (TRUE) {
            items[1] := (items[1] % 7) + 1;
            positive := \A i \in 1..Len(items) : items[i] > 0;
        };
    }
    process (P = 1) == instance Adder();
} *)
====
