---- MODULE counter ----
(* A durable counter. `looks` is only a statistic, which no reply shows, so it may be lazy. *)
EXTENDS Integers, Instep
(* --mpcal counter {
    archetype Counter(ref port[_])
    variables
        count = 0,    \* @durable
        looks = 0;    \* @lazy
    { serve: while (TRUE) {
        with (r = port[self]) {
            if (r.body = "add") { count := count + 1; } else { looks := looks + 1; };
            port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> count];
        };
    }; }
    variables
        \* @type: Str -> Int;
        clients = Ports({1});
    process (Server \in {1}) == instance Counter(ref clients[_]) mapping @1[_] via Port;
    process (Client = 50) variables sent = 0, conn = 7; {
    ask: while (TRUE) {
            either { await sent < 3; with (op \in {"add", "get"}) { clients[1] := PortSend(clients[1], conn, sent, op); }; sent := sent + 1; }
            or { with (r \in PortReplies(clients[1], conn)) { clients[1] := PortTake(clients[1], r); }; };
        };
    }
    process (Other = 51) { look: clients[1] := PortSend(clients[1], 9, 0, "get"); }
} *)
Positive == count[1] >= 0
====
