---- MODULE Audits ----
(* Spellings of a change to one entry. As they are written, all but Put build the whole function anew. *)
EXTENDS Integers, TLC
CONSTANT Entries
Put(f, k, v) == (k :> v) @@ f
(* --mpcal Audits {
    archetype Helper() variables t = [i \in 0..Entries |-> 0], k = 0;
    { put: while (TRUE) { k := (k + 7) % Entries; t := Put(t, k, t[k] + 1); }; }

    archetype Rebuilder() variables u = [i \in 0..Entries |-> 0], j = 0;
    { rebuild: while (TRUE) { j := (j + 7) % Entries; u := [i \in DOMAIN u |-> IF i = j THEN u[i] + 1 ELSE u[i]]; }; }

    archetype Mixed() variables w = [i \in 0..Entries |-> 0], n = 0;
    { mixed: while (TRUE) {
        n := n + 1;
        if (n % 1000 # 0) { w := [i \in DOMAIN w |-> IF i = 1 THEN w[i] + 1 ELSE w[i]]; }
        else { w := Put(w, 2, n); };
    }; }

    archetype Grower() variables g = [inner |-> [i \in 0..0 |-> 0]], size = 0;
    { grow: while (TRUE) {
        size := size + 1;
        g := [inner |-> [i \in DOMAIN g.inner \cup {size} |-> IF i = size THEN 1 ELSE g.inner[i]]];
    }; }

    archetype Vast() variables v = [i \in 0..Entries |-> 0];
    { vast: while (TRUE) { v := [next |-> Put(v, 1, v[1] + 1), unused |-> {i + v[1] : i \in 1..5000000}].next; }; }

    process (H = 0) == instance Helper();
    process (R = 1) == instance Rebuilder();
    process (M = 2) == instance Mixed();
    process (G = 3) == instance Grower();
    process (V = 4) == instance Vast();
} *)
====
