------------------------------ MODULE purse ------------------------------
(* It adds up what it is sent, remembers each amount and the last, and tells what it knows of 0, 42 and 200. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
(*
--mpcal purse {
    archetype Purse(ref port[_])
    variables
        total = 0,  \* @durable
        last = 0,   \* @durable
        seen = {},  \* @durable
        paid = <<>>;  \* @durable
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body > 0) { total := total + r.body; last := r.body; seen := seen \cup {r.body}; paid := Append(paid, r.body); };
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> ToString(<<total, {0, last}, 42 \in seen, Len(paid)>>)];
            };
        };
    }
    variables
        \* @type: Int -> Bytes;
        clients = Ports({1});
    process (Machine = 1) == instance Purse(ref clients[_])
        mapping @1[_] via Port;
}
*)
=============================================================================
