---- MODULE lock ----
(* A lock that is given once. A holder whose connection ends may still be    *)
(* inside, so the lock is then marked as orphaned, and stays taken.          *)
EXTENDS Integers, FiniteSets, Instep
(* --mpcal lock {
    archetype Keeper(ref port[_], ref closed[_])
    variables holder = 0; \* @durable
    { serve: while (TRUE) {
        either {
            with (r = port[self], isFree = holder = 0) {
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> isFree];
                if (isFree) { holder := r.conn; };
            };
        } or { with (c = closed[self]) { if (c = holder) { holder := -1; }; }; };
    }; }

    variables
        \* @type: Int -> Bool;
        clients = Ports({1}),
        inside = {};
    process (Node = 1) == instance Keeper(ref clients[_], ref clients[_]) mapping @1[_] via Port mapping @2[_] via PortClosed;

    process (Client \in {3, 4}) {
    ask:   clients[1] := PortSend(clients[1], self, 1, 0);
    hear:  with (r \in PortReplies(clients[1], self)) { if (r.body) { inside := inside \cup {self}; }; };
    leave: inside := inside \ {self}; clients[1] := PortClose(clients[1], self);
    }
} *)
Exclusion == Cardinality(inside) <= 1
====
