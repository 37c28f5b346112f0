------------------------------ MODULE mirror ------------------------------
(* Node 1 adds up payments, and node 2 keeps a copy of the total. *)
EXTENDS Integers, Sequences, Instep
Unit == 1
(*
--mpcal mirror {
    archetype Keeper(ref net[_], ref port[_])
    variables
        total = 0,         \* @durable @status
        last = [sum |-> 0];  \* @durable
    {
    serve:
        while (TRUE) {
            either {
                with (r = port[self]) {
                    if (self = 1 /\ r.body.op = "pay") {
                        total := total + Unit;
                        net[2] := [type |-> "copy", what |-> [sum |-> total]];
                    };
                    port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> total \div Unit];
                };
            } or {
                with (m = net[self]) {
                    total := m.what.sum; last := m.what;
                };
            };
        };
    }
    variables
        links = Links({1, 2}),
        \* @type: {op: Str} -> Int;
        clients = Ports({1, 2});
    process (Node \in {1, 2}) == instance Keeper(ref links[_], ref clients[_])
        mapping @1[_] via Link
        mapping @2[_] via Port;
    process (Client = 3)
    variables asked = 0;
    {
    ask:
        while (asked < 2) {
            asked := asked + 1;
            with (n \in {1, 2}, op \in {"pay"}) { clients[n] := PortSend(clients[n], asked, 0, [op |-> op]); };
        };
    }
}
*)
CopyIsNotAhead == total[2] <= total[1]
LastIsTheCopy == last[2].sum = total[2]
=============================================================================
