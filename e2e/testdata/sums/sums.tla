---- MODULE sums ----
(* Answers n with the sum of 1..n. Three variables are called n. *)
EXTENDS Integers, Instep

RECURSIVE Sum(_)
Sum(i) == IF i <= 0 THEN 0 ELSE i + Sum(i - 1)

(* --mpcal sums {
    procedure Add(n, ref total) { add: total := Sum(n); return; }
    procedure Note(n, ref last) { note: last := n; return; }

    archetype Adder(ref port[_])
    variables n = 0, last = "", request;
    {
    take:
        while (TRUE) {
            request := port[self];
            call Add(request.body, ref n);
        added:
            call Note("added", ref last);
        answer:
            port[self] := [request EXCEPT !.body = n];
        };
    }

    variables
        \* @type: Int -> Int;
        clients = Ports({1});

    process (Server = 1) == instance Adder(ref clients[_]) mapping @1[_] via Port;
} *)
====
