------------------------------ MODULE till ------------------------------
(* Each node keeps its sales. *)
EXTENDS Integers, Sequences, Instep

Mapped(log, Op(_)) == LogConcat(NewLog(LogBase(log)), [i \in 1..LogLast(log) - LogBase(log) |-> Op(LogAt(log, LogBase(log) + i))])
Paired(log) == Mapped(log, LAMBDA s : <<s.item, s.price>>)
Named(log) == Mapped(log, LAMBDA s : [item |-> s[1], price |-> s[2]])

(*
--mpcal till {
    archetype Till(ref port[_])
    variables
        cents = 0,           \* @durable
        sales = NewLog(0),   \* @durable
        byItem = <<>>;       \* @durable
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body.price > 0) {
                    cents := cents + 100 * r.body.price;
                    sales := LogAppend(sales, <<r.body.item, r.body.price>>);
                    byItem := (r.body.item :> [last |-> r.body.price, state |-> "new"]) @@ byItem;
                };
                port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> ToString(<<cents, sales.items, byItem>>)];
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
