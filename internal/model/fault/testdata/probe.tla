-------------------------------- MODULE probe --------------------------------
(* Each node counts to Limit, and tells the next node each number.           *)
EXTENDS Integers, Sequences, FiniteSets, Instep

CONSTANTS Nodes, Limit
Node == 1..Nodes

(*
--mpcal probe {
    macro Count() {
        await count < Limit /\ steps < Limit + 1;
        count := count + 1;
        steps := steps + 1;
        most[self] := IF count > most[self] THEN count ELSE most[self];
        net[1 + (self % Nodes)] := count;
    }

    macro Hear() { heard := net[self]; }
    macro Arm() { await ~armed; armed := TRUE; boot[self] := TRUE; }

    archetype Counter(ref net[_], ref boot[_])
    variables
        count = 0,  \* @durable
        steps = 0,  \* @ghost
        heard = 0, armed = FALSE, woke = "asleep";
    {
    start:
        woke := boot[self];
    run:
        while (TRUE) { either { Count(); } or { Hear(); } or { Arm(); }; };
    }

    variables
        links = Links(Node), boots = Boots(Node),
        most = [n \in Node |-> 0];  \* @ghost

    process (Server \in Node) == instance Counter(ref links[_], ref boots[_])
        mapping @1[_] via Link
        mapping @2[_] via Boot;
}
*)
=============================================================================
