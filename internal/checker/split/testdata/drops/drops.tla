---- MODULE drops ----
(* A node raises an alarm for good if a connection ends after its third      *)
(* request. Each reply tells of the alarm. The model's client never closes.  *)
EXTENDS Integers, Sequences, Instep

(* --mpcal drops {
    archetype Guard(ref port[_], ref early[_], ref closed[_])
    variables
        served = 0,
        total = 0,  \* @durable
        alarm = 0;  \* @durable
    {
    serve: while (TRUE) {
        either {
            with (r = port[self]) {
                served := served + 1;
                total := 1 - total;
                early[self] := [conn |-> r.conn, seq |-> r.seq, body |-> alarm];
            };
        } or {
            with (c = closed[self]) { alarm := alarm + served \div 3; };
        };
    };
    }

    variables
        \* @type: Int -> Int;
        clients = Ports({1});

    process (Node = 1) == instance Guard(ref clients[_], ref clients[_], ref clients[_])
        mapping @1[_] via Port
        mapping @2[_] via EarlyPort
        mapping @3[_] via PortClosed;

    process (Client = 2)
    variables asked = 0;
    {
    ask: while (asked < 5) {
            asked := asked + 1;
            clients[1] := PortSend(clients[1], asked, 1, 1);
    hear:   either {
                with (reply \in PortReplies(clients[1], asked)) { clients[1] := PortTake(clients[1], reply); };
            } or {
                await ~PortIsOpen(clients[1], asked);
            };
        };
    }
} *)

TypeOK == alarm \in Nat
====
