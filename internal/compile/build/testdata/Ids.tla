---- MODULE Ids ----
EXTENDS Integers
CONSTANT N \* ERROR the constant N has no value
Node == 1..N
(* --mpcal Ids {
    archetype A() { l: skip; }
    process (P \in Node) == instance A();
    process (Q \in {0, 7}) == instance A();
    process (R = 7) == instance A(); \* ERROR R and Q both have the id 7
} *)
====
