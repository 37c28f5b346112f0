------------------------------ MODULE till ------------------------------
(* Each node keeps its sales. *)
EXTENDS Integers, Sequences, Instep
(*
--mpcal till {
    archetype Till(ref port[_])
    variables
        euros = 0,           \* @durable
        sales = NewLog(0),   \* @durable
        byItem = <<>>;       \* @durable
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body.price > 0) {
                    euros := euros + r.body.price;
                    sales := LogAppend(sales, r.body);
                    byItem := (r.body.item :> [last |-> r.body.price]) @@ byItem;
                };
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> ToString(<<euros, sales.items, byItem>>)];
            };
        };
    }
    variables
        \* @type: {item: Bytes, price: Int} -> Bytes;
        clients = Ports({1, 2});
    process (Machine \in {1, 2}) == instance Till(ref clients[_])
        mapping @1[_] via Port;
}
*)
=============================================================================
