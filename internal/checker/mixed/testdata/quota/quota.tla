------------------------------ MODULE quota ------------------------------
(* Node 1 numbers the claims. Both nodes apply them in order, and grant no more than Cap. *)
EXTENDS Integers, Sequences, Instep
CONSTANTS Cap, Window, Open
(*
--mpcal quota {
    archetype Replica(ref net[_], ref port[_])
    variables
        known = 0,    \* @durable
        applied = 0,  \* @durable
        granted = 0;  \* @durable @status
    {
    serve:
        while (TRUE) {
            either {
                await known - applied < Window;
                with (r = port[self]) {
                    if (self = 1 /\ r.body \in Open) {
                        known := known + 1;
                        net[2] := known;
                    };
                    port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> granted];
                };
            } or {
                with (m = net[self]) { if (m > known) { known := m; }; };
            } or {
                await applied < known;
                applied := applied + 1;
                if (granted < Cap) { granted := granted + 1; };
            };
        };
    }
    variables
        links = Links({1, 2}),
        \* @type: Int -> Int;
        clients = Ports({1, 2});
    process (Node \in {1, 2}) == instance Replica(ref links[_], ref clients[_])
        mapping @1[_] via Link
        mapping @2[_] via Port;
    process (Client = 3)
    variables asked = 0;
    {
    ask:
        while (asked < 2) {
            asked := asked + 1;
            clients[1] := PortSend(clients[1], asked, 0, 1);
        };
    }
}
*)
ReplicasAgree == applied[1] = applied[2] => granted[1] = granted[2]
OneIsGranted == granted[1] <= 1
=============================================================================
