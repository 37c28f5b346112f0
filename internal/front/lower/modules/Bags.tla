---- MODULE Bags ----
\* A bag is a function from its elements to how many copies of each it holds.
LOCAL INSTANCE Naturals

RECURSIVE BagsTotal(_, _)
LOCAL BagsTotal(f, keys) ==
    IF keys = {} THEN 0 ELSE LET k == CHOOSE k \in keys : TRUE IN f[k] + BagsTotal(f, keys \ {k})
LOCAL Total(f) == BagsTotal(f, DOMAIN f)
LOCAL Positive(f) == [x \in {y \in DOMAIN f : f[y] > 0} |-> f[x]]

EmptyBag == <<>>
IsABag(b) == \A x \in DOMAIN b : b[x] \in Nat /\ b[x] > 0
BagToSet(b) == DOMAIN b
SetToBag(S) == [x \in S |-> 1]
BagIn(x, b) == x \in DOMAIN b
CopiesIn(x, b) == IF x \in DOMAIN b THEN b[x] ELSE 0
BagCardinality(b) == Total(b)
a (+) b == [x \in (DOMAIN a) \cup (DOMAIN b) |-> CopiesIn(x, a) + CopiesIn(x, b)]
a (-) b == Positive([x \in DOMAIN a |-> a[x] - CopiesIn(x, b)])
a \sqsubseteq b == \A x \in DOMAIN a : a[x] <= CopiesIn(x, b)
BagUnion(S) == [x \in UNION {DOMAIN b : b \in S} |-> Total([b \in S |-> CopiesIn(x, b)])]
SubBag(b) == {Positive(f) : f \in {g \in [DOMAIN b -> UNION {0..b[x] : x \in DOMAIN b}] : g \sqsubseteq b}}
BagOfAll(F(_), b) == [y \in {F(x) : x \in DOMAIN b} |-> BagsTotal(b, {x \in DOMAIN b : F(x) = y})]
====
