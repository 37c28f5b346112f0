\* Channels whose keys are pairs, a multicast by recursion, a mailbox that is emptied, and a result that all add to.
\* ends with: least = 1
---- MODULE rounds ----
EXTENDS Naturals, FiniteSets
Node == 1..3
RECURSIVE Spread(_, _, _, _)
Spread(net, from, to, m) ==
    IF to = {} THEN net
    ELSE LET n == CHOOSE n \in to : TRUE IN Spread([net EXCEPT ![from, n] = @ \cup {m}], from, to \ {n}, m)
Min(S) == CHOOSE x \in S : \A y \in S : x <= y
(* --fair algorithm rounds {
    variables link = [a \in Node, b \in Node |-> {}], decisions = {};
    process (voter \in Node) variable least = self; {
    say:    link := Spread(link, self, Node, least);
    listen: await \A n \in Node : link[n, self] # {};
            least := Min(UNION {link[n, self] : n \in Node});
            link := [pair \in DOMAIN link |-> IF pair[2] = self THEN {} ELSE link[pair]];
    decide: decisions := decisions \cup {least};
    }
} *)
Agreement == Cardinality(decisions) <= 1
====
---- CONFIG rounds ----
INVARIANT Agreement
PROPERTY Termination
====
