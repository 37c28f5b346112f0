\* Sets that nothing is removed from, a step that sends the same again and again, and one initial value made from another.
\* ends with: mood = "won"
---- MODULE rumours ----
EXTENDS Naturals
CONSTANTS N, Id
Node == 1..N
next(n) == IF n = N THEN 1 ELSE n + 1
(* --algorithm rumours {
    variable heard = [n \in Node |-> {}];
    fair process (gossip \in Node)
    variables keen \in BOOLEAN, mood = IF keen THEN "hopes" ELSE "lost";
    {
    g0: if (keen) { heard[next(self)] := @ \cup {Id[self]} };
    g1: while (TRUE) {
            with (id \in heard[self], out = IF mood = "lost" \/ id > Id[self] THEN {id} ELSE {}) {
                heard[next(self)] := @ \cup out;
                if (id > Id[self]) { mood := "lost" } else if (id = Id[self]) { mood := "won" }
            }
        }
    }
} *)
Ids == [n \in Node |-> (n * 2) % 3]
OneWinner == \A a, b \in Node : mood[a] = "won" /\ mood[b] = "won" => a = b
Ends == (\E n \in Node : keen[n]) => <>(\E n \in Node : mood[n] = "won")
====
---- CONFIG rumours ----
CONSTANTS N = 3  Id <- Ids
INVARIANT OneWinner
PROPERTY Ends
CHECK_DEADLOCK FALSE
====
