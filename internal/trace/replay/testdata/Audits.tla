---- MODULE Audits ----
(* Two spellings of a change to one entry. As it is written, the second builds the whole function anew. *)
EXTENDS Integers, TLC
CONSTANT Entries
Put(f, k, v) == (k :> v) @@ f
(* --mpcal Audits {
    archetype Helper() variables t = [i \in 0..Entries |-> 0], k = 0;
    { put: while (TRUE) { k := (k + 7) % Entries; t := Put(t, k, t[k] + 1); }; }

    archetype Rebuilder() variables u = [i \in 0..Entries |-> 0], j = 0;
    { rebuild: while (TRUE) { j := (j + 7) % Entries; u := [i \in DOMAIN u |-> IF i = j THEN u[i] + 1 ELSE u[i]]; }; }

    process (H = 0) == instance Helper();
    process (R = 1) == instance Rebuilder();
} *)
====
