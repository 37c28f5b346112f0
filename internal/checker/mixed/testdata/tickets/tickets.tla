------------------------------ MODULE tickets ------------------------------
(* A machine that hands out numbered tickets, and never the same one twice. *)
EXTENDS Integers, Sequences, Instep

CONSTANTS Clients, Requests   \* bounds of the model
CONSTANTS Wide, Narrow        \* limits, of which the model reaches only the second

Reply(request, n) == [conn |-> request.conn, seq |-> request.seq, body |-> n]

(*
--mpcal tickets {
    archetype Dispenser(ref port[_], ref early[_])
    variables
        last = 0;  \* @durable @status
    {
    serve:
        while (TRUE) {
            with (request = port[self]) {
                if (request.body = "take") {
                    last := last + 1;
                    port[self] := Reply(request, last);
                } else if (request.body = "peek") {
                    port[self] := Reply(request, last);
                };
            };
        };
    }

    variables
        \* @type: Str -> Int;
        clients = Ports({1}),
        taken = <<>>;

    process (Machine = 1) == instance Dispenser(ref clients[_], ref clients[_])
        mapping @1[_] via Port
        mapping @2[_] via EarlyPort;

    \* A plain process is only in the model. This one opens a connection for each request.
    process (Client \in Clients)
    variables asked = 0, op = "";
    {
    ask:
        while (asked < Requests) {
            asked := asked + 1;
            with (choice \in {"take", "peek"}) { op := choice; };
            clients[1] := PortSend(clients[1], 10 * self + asked, 0, op);
        hear:
            either {
                with (reply \in PortReplies(clients[1], 10 * self + asked)) {
                    clients[1] := PortTake(clients[1], reply);
                    if (op = "take") { taken := Append(taken, reply.body); };
                };
            } or {
                await ~PortIsOpen(clients[1], 10 * self + asked);
            };
        };
    }
}
*)

NoTicketTwice == \A i, j \in DOMAIN taken : taken[i] = taken[j] => i = j
=============================================================================
