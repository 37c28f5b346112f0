---- MODULE keypad ----
(* A keypad: each request is one more digit. Each reply has the number so far, which never falls. *)
EXTENDS Integers, Instep
CONSTANTS Clients, Requests, Amounts
(* --mpcal keypad {
    archetype Keypad(ref port[_])
    variables total = 0; \* @durable
    { serve: while (TRUE) {
        with (r = port[self]) {
            total := 10 * total + r.body;
            port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> total];
        };
    }; }

    variables
        \* @type: Int -> Int;
        clients = Ports({1}),
        highest = 0;
    process (Node = 1) == instance Keypad(ref clients[_]) mapping @1[_] via Port;

    process (Client \in Clients) variables asked = 0; {
    ask: while (asked < Requests) {
            asked := asked + 1;
            with (n \in Amounts) { clients[1] := PortSend(clients[1], 100 * self + asked, 1, n); };
    hear:   either {
                with (r \in PortReplies(clients[1], 100 * self + asked)) {
                    clients[1] := PortTake(clients[1], r);
                    if (r.body > highest) { highest := r.body; };
                };
            } or { await ~PortIsOpen(clients[1], 100 * self + asked); };
        };
    }
} *)
NothingIsLost == total >= highest
====
