-------------------------------- MODULE bank --------------------------------
(* One node, in which two tellers share two accounts. *)
EXTENDS Integers, Instep, Askers

(*
--mpcal bank {
    archetype Teller(ref port[_], ref current, ref savings)
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body = "withdraw") {
                    if (current > 0) {
                        current := current - 1;
                        port[self] := Reply(r, 1);
                    } else {
                        port[self] := Reply(r, 0);
                    };
                } else if (r.body = "save") {
                    with (all = current) {
                        current := 0;
                        savings := savings + all;
                        port[self] := Reply(r, all);
                    };
                } else {
                    with (sum = current + savings) {
                        port[self] := Reply(r, sum);
                    };
                };
            };
        };
    }

    variables clients = Ports({1, 2}), current = 1, savings = 0;

    process (Left \in {1}) == instance Teller(ref clients[_], ref current, ref savings)
        mapping @1[_] via Port;
    process (Right \in {2}) == instance Teller(ref clients[_], ref current, ref savings)
        mapping @1[_] via Port;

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
