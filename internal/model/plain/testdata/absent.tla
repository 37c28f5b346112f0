\* A guard needs a message to be absent that another node may send.
\* check fails: absent.tla:7:31: .*absent only if this node alone sends it
---- MODULE absent ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm absent {
    variable msgs = {};
    process (p \in 1..2) { a: await ~\E m \in msgs : m.type = "claim"; msgs := msgs \cup {[type |-> "claim", by |-> self]} }
} *)
Safe == Cardinality(msgs) <= 2
====
---- CONFIG absent ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
