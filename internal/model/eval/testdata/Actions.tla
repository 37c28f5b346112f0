---- MODULE Actions ----
EXTENDS Integers
VARIABLES x, y
Init == x \in {1, 2} /\ LET next == x + 1 IN y = next
Next == UNCHANGED <<x, y>>
Set(v, e) == v' = e
Moves(a) == a' # a
====
