\* Several processes take from one queue.
\* refused: pool.tla:8:.*give each reader a queue of its own
---- MODULE pool ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm pool {
    variable jobs = <<>>;
    process (boss = 0) { a: jobs := Append(jobs, 1) }
    process (worker \in 1..2) { b: await jobs # <<>>; jobs := Tail(jobs) }
} *)
Safe == Len(jobs) < 2
====
---- CONFIG pool ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
