\* What a node adds to its own set does not merge with a message that is on its way.
\* check fails: invariant Once is violated
---- MODULE reminder ----
EXTENDS Naturals
(* --algorithm reminder {
    variables todo = [p \in {2} |-> {}], note = [p \in {2} |-> {}];
    process (boss = 1) { give: todo[2] := @ \cup {"job"}; tell: note[2] := @ \cup {"job"} }
    process (worker = 2) variable runs = 0; {
    wait: with (job \in note[self]) { todo[self] := @ \cup {job} };
    work: while (TRUE) { with (job \in todo[self]) { todo[self] := @ \ {job}; runs := runs + 1 } }
    }
} *)
Once == runs <= 1
====
---- CONFIG reminder ----
INVARIANT Once
CHECK_DEADLOCK FALSE
====
