---- MODULE puts ----
EXTENDS Integers, Sequences, TLC, Instep
Put(f, k, v) == (k :> v) @@ f
Apply(f, c) == [state |-> Put(f, c.key, c.value), reply |-> IF c.key \in DOMAIN f THEN f[c.key] ELSE 0]
(* --mpcal puts {
    archetype Store(ref port[_])
    variables store = <<>>;  \* @durable
    { serve: while (TRUE) { with (r = port[self], a = Apply(store, r.body)) {
        store := a.state;
        port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> a.reply];
    }; }; }
    \* @type: {key: Int, value: Int} -> Int;
    variables clients = Ports({1});
    process (S = 1) == instance Store(ref clients[_]) mapping @1[_] via Port;
    process (C = 2) variables n = 0, ok = TRUE; {
    ask: while (n < 3) { n := n + 1; clients[1] := PortSend(clients[1], n, 1, [key |-> 1, value |-> n]);
         hear: with (r \in PortReplies(clients[1], n)) { clients[1] := PortTake(clients[1], r); ok := r.body = n - 1; }; }; }
} *)
Inv == ok
====
