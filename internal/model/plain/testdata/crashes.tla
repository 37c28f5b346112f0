\* Crashes that the model injects from a budget which all processes share, a constant on pairs, and a count of messages.
\* ends with: decision = 1
---- MODULE crashes ----
EXTENDS Integers, FiniteSets
CONSTANTS N, Budget, Linked
Proc == 1..N
(* --algorithm crashes {
    variables spare = Budget, up = [p \in Proc |-> TRUE], box = [p \in Proc |-> {}];
    macro MaybeFail() { if (spare > 0) { either { up[self] := FALSE; spare := spare - 1 } or skip } }
    process (proc \in Proc) variables left = {p \in Proc : Linked[self, p]}, decision = 0; {
    tell:   while (up[self] /\ left # {}) {
                with (p \in left) { box[p] := box[p] \union {self}; left := left \ {p}; MaybeFail() }
            };
    decide: await up[self] /\ Cardinality(box[self]) = N - 1;
            decision := CHOOSE i \in box[self] : \A j \in box[self] : i <= j;
    }
} *)
Others == [pair \in Proc \X Proc |-> pair[1] # pair[2]]
Low == \A p \in Proc : decision[p] <= 2
====
---- CONFIG crashes ----
CONSTANTS N = 3  Budget = 1  Linked <- Others
INVARIANT Low
CHECK_DEADLOCK FALSE
====
