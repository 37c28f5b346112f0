------------------------------- MODULE mirror -------------------------------
(* A primary numbers each put, and answers it once the backup has that number. *)
EXTENDS Integers, Instep, Askers

(*
--mpcal mirror {
    archetype Primary(ref net[_], ref fast[_], ref port[_], ref early[_])
    variables version = 0;  \* @durable
    {
    lead:
        while (TRUE) {
            either {
                with (r = port[self]) {
                    if (r.body = "put") {
                        version := version + 1;
                        net[2] := Reply(r, version);
                    } else {
                        port[self] := Reply(r, version);
                    };
                };
            } or {
                with (ack = net[self]) {
                    port[self] := ack;
                };
            };
        };
    }

    archetype Backup(ref net[_], ref fast[_], ref port[_], ref early[_])
    variables copy = 0;  \* @durable
    {
    follow:
        while (TRUE) {
            either {
                with (r = port[self]) { port[self] := Reply(r, copy); };
            } or {
                with (m = net[self]) {
                    copy := m.body;
                    net[1] := m;
                };
            };
        };
    }

    variables links = Links({1, 2}), clients = Ports({1, 2});

    process (First \in {1}) == instance Primary(ref links[_], ref links[_], ref clients[_], ref clients[_])
        mapping @1[_] via Link
        mapping @2[_] via EarlyLink
        mapping @3[_] via Port
        mapping @4[_] via EarlyPort;
    process (Second \in {2}) == instance Backup(ref links[_], ref links[_], ref clients[_], ref clients[_])
        mapping @1[_] via Link
        mapping @2[_] via EarlyLink
        mapping @3[_] via Port
        mapping @4[_] via EarlyPort;

    process (Client \in Clients)
    variables me = Idle;
    {
    ask:
        while (TRUE) {
            with (m \in Moves(self, me, clients)) { me := m.me; clients := m.ports; };
        };
    }
}
*)
=============================================================================
