---- MODULE Defs ----
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
RECURSIVE Sum(_), Fold(_, _, _), Even(_), Odd(_), Forever(_)
Sum(S) == IF S = {} THEN 0 ELSE LET x == CHOOSE x \in S : TRUE IN x + Sum(S \ {x})
Fold(Op(_, _), acc, s) == IF s = <<>> THEN acc ELSE Fold(Op, Op(acc, Head(s)), Tail(s))
Even(n) == n = 0 \/ Odd(n - 1)
Odd(n) == n # 0 /\ Even(n - 1)
Forever(n) == Forever(n + 1)
fact[n \in Nat] == IF n = 0 THEN 1 ELSE n * fact[n - 1]
choose[n \in 0..9, k \in 0..9] == IF k = 0 \/ k >= n THEN 1 ELSE choose[n - 1, k - 1] + choose[n - 1, k]
double[n \in Int] == 2 * n
part[i \in 0..3] == 6 \div i
size[s \in SUBSET (1..40)] == Cardinality(s)
First(a, b) == a
Twice(F(_), x) == F(F(x))
Maybe(S) == S \cup {-1}
Message == [kind : {"a", "b"}, items : Seq(Nat), by : [1..2 -> SUBSET Int]]
Big == 9223372036854775807
====
