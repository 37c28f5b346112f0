---- MODULE mint ----
EXTENDS Integers, TLC, Instep
(* --mpcal mint {
    archetype Server(ref port[_])
    variables bal = <<>>, minted = 0;
    { run: while (TRUE) {
        with (r = port[self]) {
            bal := [a \in minted + 1..minted + r.body |-> 1] @@ bal;
            minted := minted + r.body;
            port[self] := [r EXCEPT !.body = minted];
        };
    }; }
    \* @type: Int -> Int;
    variables clients = Ports({1});
    process (S = 1) == instance Server(ref clients[_]) mapping @1[_] via Port;
} *)
RECURSIVE Sum(_, _)
Sum(f, D) == IF D = {} THEN 0 ELSE LET x == CHOOSE x \in D : TRUE IN f[x] + Sum(f, D \ {x})
Conserved == Sum(bal, DOMAIN bal) = minted
====
