\* The same as in desks.tla, with bags.
\* check fails: invariant Once is violated
---- MODULE trays ----
EXTENDS Naturals, Bags
(* --algorithm trays {
    variable net = [p \in {"bank"} |-> [d \in {"a", "b"} |-> EmptyBag]];
    process (teller = "teller") { offer: net["bank"]["a"] := @ (+) SetToBag({1}) || net["bank"]["b"] := @ (+) SetToBag({1}) }
    process (bank = "bank") variable count = 0; {
    pay: while (TRUE) {
            with (desk \in {"a", "b"}, m \in DOMAIN net[self][desk]) {
                net[self]["a"] := @ (-) SetToBag({m}) || net[self]["b"] := @ (-) SetToBag({m});
                count := count + 1;
            }
        }
    }
} *)
Once == count <= 1
====
---- CONFIG trays ----
INVARIANT Once
CHECK_DEADLOCK FALSE
====
