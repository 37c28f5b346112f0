---- MODULE pages ----
(* Accounts that are kept in euros. Deposits are in euros, and replies in cents. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
O(op, key, n, words) == [op |-> op, key |-> key, n |-> n, words |-> words]
Tools == {O(op, "r", 0, <<>>) : op \in {"state", "page", "claim", "serve"}} \cup {O("load", "r", 0, <<"b", "0">>)}
Unjudged == [n |-> -1]
Orders == Tools \cup {O("deposit", "a", 1, <<>>), O("balance", "a", 0, <<>>)}
Get(t, k) == IF k \in DOMAIN t THEN t[k] ELSE 0
After(s, o) == IF o.op = "deposit" THEN s + 100 * o.n ELSE s
Due(s, o) == IF o \in Tools THEN Unjudged ELSE [n |-> After(s, o)]
(* --mpcal pages {
    macro Answer(r, x) { port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> x]; }

    archetype Bank(ref port[_])
    variables
        table = <<>>,        \* @durable
        run = "", loaded = 0, phase = "serving";  \* @durable
    { serve: while (TRUE) {
        with (r = port[self], b = r.body) {
            if (b.op = "deposit") { table := (b.key :> Get(table, b.key) + b.n) @@ table; Answer(r, [n |-> 100 * table[b.key]]); }
            else if (b.op = "balance") { Answer(r, [n |-> 100 * Get(table, b.key)]); }
            else if (b.op = "state") { Answer(r, [items |-> <<FromInt(Cardinality(DOMAIN table)), "0", run, phase>>]); }
            else if (b.op = "page") {
                with (keys = InOrder(DOMAIN table)) {
                    Answer(r, [items |-> <<"0">> \o [j \in 1..2 * Len(keys) |-> IF j % 2 = 1 THEN keys[(j + 1) \div 2] ELSE FromInt(table[keys[j \div 2]])]]);
                };
            } else if (b.op = "claim") { run := b.key; phase := "loading"; Answer(r, [n |-> loaded]); }
            else if (b.op = "load") {
                if (b.n = loaded) {
                    for (i \in 1..Len(b.words) \div 2) { table := (b.words[2 * i - 1] :> ToInt(b.words[2 * i])) @@ table; };
                    loaded := loaded + Len(b.words) \div 2;
                };
                Answer(r, [n |-> loaded]);
            } else if (b.op = "serve") { phase := "serving"; Answer(r, [n |-> loaded]); };
        };
    }; }

    variables
        \* @type: {op: Str, key: Bytes, n: Int, words: Seq(Bytes)} -> {n: Int} | {items: Seq(Bytes)};
        clients = Ports({1}),
        truth = 0, told = Unjudged, due = Unjudged;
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
RepliesAreDue == due = Unjudged \/ told = due
====
