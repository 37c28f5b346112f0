------------------------------ MODULE lockers -------------------------------
(* One node counts how often each locker is rented.                          *)
EXTENDS Integers, Instep

CONSTANT Lockers

(*
--mpcal lockers {
    archetype Desk(ref port[_])
    variables
        rents = [n \in 1..Lockers |-> 0];  \* @durable
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                assert r.body.op = "rent";
                rents[r.body.n] := rents[r.body.n] + 1;
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> IF rents[r.body.n] = 1 THEN "none" ELSE "some"];
            };
        };
    }
    variables
        \* @type: {op: Str, n: Int} -> Str;
        clients = Ports({1});
    process (Node = 1) == instance Desk(ref clients[_]) mapping @1[_] via Port;
    process (Client = 2)
    variables asked = 0;
    {
    ask:
        while (asked < 2) {
            asked := asked + 1;
            with (n \in 1..Lockers) { clients[1] := PortSend(clients[1], asked, 0, [op |-> "rent", n |-> n]); };
        };
    }
}
*)
RentsAreAsked == \A n \in 1..Lockers : rents[n] <= asked
=============================================================================
