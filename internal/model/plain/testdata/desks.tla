\* A message that is drawn from one box may still be on its way to another.
\* check fails: invariant Once is violated
---- MODULE desks ----
EXTENDS Naturals, FiniteSets
Desks == {"a", "b"}
(* --algorithm desks {
    variable net = [p \in {"bank"} |-> [d \in Desks |-> {}]];
    process (teller = "teller") { offer: net["bank"] := [d \in Desks |-> net["bank"][d] \cup {1}] }
    process (bank = "bank") variable count = 0; {
    pay: while (TRUE) {
            with (desk \in Desks, m \in net[self][desk]) {
                net[self] := [d \in Desks |-> net[self][d] \ {m}];
                count := count + 1;
            }
        }
    }
} *)
Once == count <= 1
====
---- CONFIG desks ----
INVARIANT Once
CHECK_DEADLOCK FALSE
====
