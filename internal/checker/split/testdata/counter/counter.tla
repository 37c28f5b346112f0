------------------------------- MODULE counter -------------------------------
(* One node that counts on its disk, twice over. *)
EXTENDS Integers, Instep, Askers

(*
--mpcal counter {
    archetype Counter(ref port[_], ref early[_])
    variables
        count = 0,    \* @durable
        copy = 0,     \* @durable
        looks = 0;    \* @durable
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body = "add") {
                    count := count + 1;
                    copy := count;
                    port[self] := Reply(r, copy);
                } else if (r.body = "get") {
                    port[self] := Reply(r, count);
                } else if (r.body = "audit") {
                    looks := looks + 1;
                    port[self] := Reply(r, count - copy);
                } else {
                    port[self] := Reply(r, -1);
                };
            };
        };
    }

    variables clients = Ports({1});

    process (Server \in {1}) == instance Counter(ref clients[_], ref clients[_])
        mapping @1[_] via Port
        mapping @2[_] via EarlyPort;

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
