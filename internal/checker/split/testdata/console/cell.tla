---- MODULE cell ----
(* A counter. An operator's console, which is only in the model, may send it a reset. *)
EXTENDS Integers, Sequences, Instep
CONSTANTS Requests, Resets
Reply(r, b) == [conn |-> r.conn, seq |-> r.seq, body |-> b]
(* --mpcal cell {
    archetype Counter(ref port[_], ref net[_])
    variables count = 0;  \* @lazy @status
    {
    serve: while (TRUE) {
        either {
            with (r = port[self]) {
                if (r.body = "add") { count := count + 1; port[self] := Reply(r, 0); }
                else if (r.body = "get") { port[self] := Reply(r, count); };
            };
        } or {
            with (m = net[self]) { count := m; };
        };
    };
    }

    archetype AConsole(ref net[_]) variables sent = 0; {
    reset: while (sent < Resets) { sent := sent + 1; with (n \in 0..Requests) { net[1] := n; }; };
    }

    variables
        \* @type: Int;
        links = Links({1, 9}),
        \* @type: Str -> Int;
        clients = Ports({1});

    process (Server = 1) == instance Counter(ref clients[_], ref links[_]) mapping @1[_] via Port mapping @2[_] via Link;
    process (Console = 9) == instance AConsole(ref links[_]) mapping @1[_] via Link;

    process (Client = 2)
    variables asked = 0, seen = 0;
    {
    ask: while (asked < Requests) {
            asked := asked + 1;
            with (op \in {"add", "get"}) { clients[1] := PortSend(clients[1], asked, 0, op); };
    hear:   either {
                with (reply \in PortReplies(clients[1], asked)) { seen := reply.body; clients[1] := PortTake(clients[1], reply); };
            } or {
                await ~PortIsOpen(clients[1], asked);
            };
        };
    }
} *)
TypeOK == seen \in Nat
====
