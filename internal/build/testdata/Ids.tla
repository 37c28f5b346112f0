---- MODULE Ids ----
EXTENDS Integers
CONSTANT N \* ERROR the constant N has no value
Node == 1..N
(* --mpcal Ids {
    archetype A() { l: skip; }
    process (P \in Node) == instance A();
} *)
====
