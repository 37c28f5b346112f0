---- MODULE lease ----
(* A lease is granted, with the next number, unless it is held. It expires by itself. *)
EXTENDS Integers, Instep

Grant(s) == IF s.held THEN [state |-> s, reply |-> 0] ELSE [state |-> [held |-> TRUE, n |-> s.n + 1], reply |-> s.n + 1]
MayHaveExpired(s, request) == {Grant(s), Grant([s EXCEPT !.held = FALSE])}

(* --mpcal lease {
    archetype Keeper(ref port[_], ref timer)
    variables held = FALSE, n = 0;  \* @durable
    { keep: while (TRUE) {
        either {
            with (r = port[self]) {
                port[self] := [r EXCEPT !.body = IF held THEN 0 ELSE n + 1];
                if (~held) { held := TRUE; n := n + 1; Restart(timer); };
            };
        } or { await held; await Expired(timer); held := FALSE; };
    }; }
    \* @type: Int -> Int;
    variables clients = Ports({1}),
        ticks = 2;
    process (K = 1) == instance Keeper(ref clients[_], ref ticks) mapping @1[_] via Port mapping @2 via Timer;
} *)
====
