---- MODULE TLC ----
\* :> @@ Print, PrintT, Assert, ToString, Permutations, SortSeq, TLCGet and TLCSet are built in.
TLCEval(v) == v
\* A check is repeatable, so these are not random and read no clock.
RandomElement(S) == CHOOSE x \in S : TRUE
JavaTime == 0
====
