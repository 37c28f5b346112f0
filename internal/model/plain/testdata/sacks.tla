\* One bag from the module Bags with addresses, requests that are there at the start, and a take and a send in one expression.
\* ends with: answers = 2
---- MODULE sacks ----
EXTENDS Naturals, Bags
Ask == [dest |-> "server", op |-> "ask"]
Swap(bag, old, new) == (bag (-) SetToBag({old})) (+) SetToBag({new})
(* --algorithm sacks {
    variable net = SetToBag({Ask}) (+) SetToBag({Ask});
    fair process (server = "server") {
    serve: while (TRUE) { with (m \in BagToSet(net)) { await m.dest = self; net := Swap(net, m, [dest |-> "client", op |-> "answer"]) } }
    }
    fair process (client = "client") variable answers = 0; {
    count: while (TRUE) { with (m \in DOMAIN net) { await m.dest = self; net := net (-) SetToBag({m}); answers := answers + 1 } }
    }
} *)
Conserved == answers + BagCardinality(net) = 2
Answered == <>(answers = 2)
====
---- CONFIG sacks ----
INVARIANT Conserved
PROPERTY Answered
CHECK_DEADLOCK FALSE
====
