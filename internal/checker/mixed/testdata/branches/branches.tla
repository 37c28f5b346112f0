---- MODULE branches ----
(* Two branches of a bank, each with its own part of one stored global. No property relates the parts. *)
EXTENDS Integers, Sequences, Instep
(* --mpcal branches {
    archetype Branch(ref port[_], ref money[_])
    {
    serve:
        while (TRUE) {
            with (r = port[self]) {
                money[self] := money[self] + r.body;
                port[self] := [r EXCEPT !.body = money[self]];
            };
        };
    }
    variables
        \* @type: Int -> Int;
        clients = Ports({1, 2}),
        held = [s \in {1, 2} |-> 0];  \* @durable
    process (S \in {1, 2}) == instance Branch(ref clients[_], ref held[_]) mapping @1[_] via Port;
    process (Client \in {11, 12}) { pay: clients[self - 10] := PortSend(clients[self - 10], self, 0, 1); }
} *)
NoDebt == \A s \in {1, 2} : held[s] >= 0
====
