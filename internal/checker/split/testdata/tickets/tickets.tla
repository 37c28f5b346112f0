------------------------------- MODULE tickets -------------------------------
(* Three nodes, so that one may be damaged. Clients ask only the first.       *)
EXTENDS Integers, Instep, Askers

One(client) == 1

(*
--mpcal tickets {
    macro Take() {
        with (r = port[self]) { await r.body = "take"; last := last + 1; port[self] := Reply(r, last); };
    }
    macro Touch() {
        with (r = port[self]) { await r.body = "touch"; touched := ~touched; early[self] := Reply(r, 0); };
    }
    macro Forget() { await FALSE; last := 0; }

    archetype Dispenser(ref port[_], ref early[_], ref boot[_])
    variables last = 0, touched = FALSE;  \* @durable
    {
    serve:
        while (TRUE) { either { Take(); } or { Touch(); } or { Forget(); }; };
    }

    variables clients = Ports(1..3), boots = Boots(1..3);

    process (Server \in 1..3) == instance Dispenser(ref clients[_], ref clients[_], ref boots[_])
        mapping @1[_] via Port
        mapping @2[_] via EarlyPort
        mapping @3[_] via Boot;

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
IsFirst(node) == node = 1
=============================================================================
