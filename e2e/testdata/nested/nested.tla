---- MODULE nested ----
(* Each request says how deep to recurse. *)
EXTENDS Integers, Instep
RECURSIVE Depth(_)
Depth(n) == IF n = 0 THEN 0 ELSE LET below == Depth(n - 1) IN below + 1 + below \div 10000000
(* --mpcal nested {
    archetype Server(ref port[_])
    variable last = 0;
    { run: while (TRUE) {
        with (r = port[self]) {
            last := TryOr(Depth(r.body), -1);
            port[self] := [r EXCEPT !.body = last];
        };
    }; }
    \* @type: Int -> Int;
    variables clients = Ports({1});
    process (S = 1) == instance Server(ref clients[_]) mapping @1[_] via Port;
} *)
====
