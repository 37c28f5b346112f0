---- MODULE BuiltIn ----
(* TLC runs Java code in the place of some operators of the CommunityModules. Where that code and  *)
(* the module's text differ, in order or in cost, specifications rely on the code. So a definition *)
(* Module_Name here takes the place of Name in a module called Module, and gives what TLC gives.   *)
LOCAL INSTANCE Integers
LOCAL INSTANCE Sequences
LOCAL INSTANCE FiniteSets
LOCAL INSTANCE TLC

\* The evaluator has faster code for these two. Compiled code runs them as they are written.
RECURSIVE Items(_)
Items(S) == IF S = {} THEN <<>> ELSE LET least == CHOOSE x \in S : TRUE IN <<least>> \o Items(S \ {least})
Fold(op(_, _), base, s) ==
    LET upTo[i \in 0..Len(s)] == IF i = 0 THEN base ELSE op(upTo[i - 1], s[i]) IN upTo[Len(s)]

Indices(s) == [i \in 1..Len(s) |-> i]
Backwards(s) == [i \in 1..Len(s) |-> s[Len(s) + 1 - i]]
Least(S) == IF S = {} THEN 0 ELSE CHOOSE i \in S : TRUE
Greatest(S) == IF S = {} THEN 0 ELSE -Least({-i : i \in S})
Without(s, i) == IF i = 0 THEN s ELSE SubSeq(s, 1, i - 1) \o SubSeq(s, i + 1, Len(s))
StartsAt(s, i, part) == i + Len(part) - 1 <= Len(s) /\ SubSeq(s, i, i + Len(part) - 1) = part

Functions_FoldFunctionOnSet(op(_, _), base, f, keys) == Fold(LAMBDA sofar, k : op(f[k], sofar), base, Items(keys))
Functions_FoldFunction(op(_, _), base, f) == Functions_FoldFunctionOnSet(op, base, f, DOMAIN f)
Functions_IsInjective(f) == Cardinality({f[k] : k \in DOMAIN f}) = Cardinality(DOMAIN f)

FiniteSetsExt_FoldSet(op(_, _), base, S) == Fold(LAMBDA sofar, x : op(x, sofar), base, Items(S))
FiniteSetsExt_kSubset(k, S) ==
    LET Larger(smaller, size) == UNION {{T \cup {x} : x \in S \ T} : T \in smaller}
        OfSize(n) == Fold(Larger, {{}}, Items(1..n))
    IN IF k < 0 \/ k > Cardinality(S) THEN {}
       ELSE IF 2 * k <= Cardinality(S) THEN OfSize(k)
       ELSE {S \ T : T \in OfSize(Cardinality(S) - k)}

BagsExt_FoldBag(op(_, _), base, bag) ==
    Fold(LAMBDA sofar, x : Fold(op, sofar, [i \in 1..bag[x] |-> x]), base, Items(DOMAIN bag))

SequencesExt_SetToSeq(S) == Items(S)
SequencesExt_SetToSeqs(S) == LET s == Items(S) IN {[i \in 1..Len(s) |-> p[s[i]]] : p \in Permutations(S)}
SequencesExt_FoldSeq(op(_, _), base, s) == Functions_FoldFunction(op, base, s)
SequencesExt_FoldLeft(op(_, _), base, s) == Fold(op, base, s)
SequencesExt_FoldRight(op(_, _), s, base) == Fold(LAMBDA sofar, x : op(x, sofar), base, Backwards(s))
SequencesExt_FoldLeftDomain(op(_, _), base, s) == Fold(op, base, Indices(s))
SequencesExt_FoldRightDomain(op(_, _), s, base) == SequencesExt_FoldRight(op, Indices(s), base)
SequencesExt_SelectInSubSeq(s, from, to, Test(_)) == Least({i \in from..to : Test(s[i])})
SequencesExt_SelectLastInSubSeq(s, from, to, Test(_)) == Greatest({i \in from..to : Test(s[i])})
SequencesExt_SelectInSeq(s, Test(_)) == SequencesExt_SelectInSubSeq(s, 1, Len(s), Test)
SequencesExt_SelectLastInSeq(s, Test(_)) == SequencesExt_SelectLastInSubSeq(s, 1, Len(s), Test)
SequencesExt_RemoveFirstMatch(s, Test(_)) == Without(s, SequencesExt_SelectInSeq(s, Test))
SequencesExt_IsPrefix(s, t) == Len(s) = 0 \/ StartsAt(t, 1, s)
SequencesExt_LongestCommonPrefix(S) ==
    LET first == CHOOSE s \in S : TRUE
    IN SubSeq(first, 1, Greatest({n \in 1..Len(first) : \A s \in S : StartsAt(s, 1, SubSeq(first, 1, n))}))
SequencesExt_AllSubSeqs(s) ==
    {LET kept == Items(indices) IN [i \in 1..Len(kept) |-> s[kept[i]]] : indices \in SUBSET (1..Len(s))}
SequencesExt_ReplaceFirstSubSeq(new, old, s) ==
    LET at == IF Len(old) = 0 THEN 1 ELSE Least({i \in 1..Len(s) : StartsAt(s, i, old)})
    IN IF at = 0 THEN s ELSE SubSeq(s, 1, at - 1) \o new \o SubSeq(s, at + Len(old), Len(s))
SequencesExt_ReplaceAllSubSeqs(new, old, s) ==
    LET from[i \in 1..(Len(s) + 1)] ==
            IF i > Len(s) THEN SubSeq(s, i, Len(s))
            ELSE IF Len(old) = 0 THEN new \o SubSeq(s, i, i) \o from[i + 1]
            ELSE IF StartsAt(s, i, old) THEN new \o from[i + Len(old)]
            ELSE SubSeq(s, i, i) \o from[i + 1]
    IN IF s = old THEN new ELSE from[1]

RECURSIVE Divisor(_, _)
Divisor(a, b) == IF b = 0 THEN a ELSE Divisor(b, a % b)
DyadicRationals_Reduce(p) ==
    LET common == Divisor(p.num, p.den) IN [num |-> p.num \div common, den |-> p.den \div common]

Combinatorics_choose(n, k) == Fold(LAMBDA sofar, i : (sofar * (n - k + i)) \div i, 1, Items(1..k))

\* Edge(a, b) says whether a path may go from a to b.
Reached(Edge(_, _), nodes, start) ==
    Fold(LAMBDA seen, round : seen \cup {b \in nodes : \E a \in seen : Edge(a, b)}, {start} \cap nodes, Items(nodes))
SimplePaths(Edge(_, _), nodes) ==
    LET Onward(p) == {b \in nodes \ {p[i] : i \in DOMAIN p} : Edge(p[Len(p)], b)}
        Longer(paths, round) == paths \cup UNION {{Append(p, b) : b \in Onward(p)} : p \in paths}
    IN Fold(Longer, {<<a>> : a \in nodes}, Items(nodes))

Graphs_SimplePath(G) == SimplePaths(LAMBDA a, b : <<a, b>> \in G.edge, G.node)
Graphs_AreConnectedIn(from, to, G) == to \in Reached(LAMBDA a, b : <<a, b>> \in G.edge, G.node, from)

Component(G, start) == Reached(LAMBDA a, b : {a, b} \in G.edge, G.node, start)
UndirectedGraphs_SimplePath(G) == SimplePaths(LAMBDA a, b : {a, b} \in G.edge, G.node)
UndirectedGraphs_AreConnectedIn(from, to, G) == to \in Component(G, from)
UndirectedGraphs_ConnectedComponents(G) == {Component(G, a) : a \in G.node}
====
