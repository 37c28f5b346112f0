---- MODULE till ----
(* One account, whose reply "empty" is also the op of a command. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
O(op, n) == [op |-> op, n |-> n]
Op == "empty"
Orders == {O("deposit", 1), O("state", 0), O(Op, 0)}
After(s, o) == IF o.op = Op THEN 0 ELSE s + o.n
Due(s, o) == IF After(s, o) = 0 THEN "empty" ELSE "funded"
(* --mpcal till {
    macro Answer(r, x) { port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> x]; }

    archetype Bank(ref port[_])
    variables
        balance = 0;  \* @durable
    { serve: while (TRUE) {
        with (r = port[self], b = r.body) {
            if (b.op = "deposit") { balance := balance + b.n; }
            else if (b.op = Op) { balance := 0; }
            else { assert b.op = "state"; };
            Answer(r, IF balance = 0 THEN "empty" ELSE "funded");
        };
    }; }

    variables
        \* @type: {op: Str, n: Int} -> Str;
        clients = Ports({1}),
        truth = 0, told = "empty", due = "empty";
    process (Server = 1) == instance Bank(ref clients[_]) mapping @1[_] via Port;

    \* Only in the model: a client that works out which reply is due.
    process (Client = 2) variables asked = 0, order = CHOOSE o \in Orders : TRUE; {
    ask: while (asked < 3) {
            asked := asked + 1;
            with (o \in Orders) { order := o; clients[1] := PortSend(clients[1], asked, 1, o); };
    hear:   with (reply \in PortReplies(clients[1], asked)) {
                clients[1] := PortTake(clients[1], reply);
                told := reply.body;
                due := Due(truth, order);
                truth := After(truth, order);
            };
        };
    }
} *)
RepliesAreDue == told = due
====
