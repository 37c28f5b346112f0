\* A process reads the state of another.
\* refused: peeking.tla:8:.*reads vote here, which is the state of another process.*voter.* changes it here.*send the value in a message
---- MODULE peeking ----
EXTENDS Naturals, Sequences, FiniteSets
(* --algorithm peeking {
    variable vote = [n \in 1..2 |-> "none"];
    process (voter \in 1..2) { a: vote[self] := "yes" }
    process (boss = 0) variable go = FALSE; { b: await \A n \in 1..2 : vote[n] = "yes"; go := TRUE }
} *)
Safe == vote[1] # "no"
====
---- CONFIG peeking ----
INVARIANT Safe
CHECK_DEADLOCK FALSE
====
