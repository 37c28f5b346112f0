---------------------------- MODULE StateMachine ----------------------------
(* What a design's Commands.tla extends. That module defines IsRead(c),      *)
(* Query(s, c) and Step(s, c), where s is the state and c a command.         *)
(* docs/replication.md explains them.                                        *)
EXTENDS Deadlines, Messages, Locks

Cmd(op, words) == [op |-> op, key |-> Head(words), args |-> Tail(words), id |-> "", ticket |-> 0]

(* It adds the members up as a tree, to keep the recursion shallow. *)
SumOver(set, Amount(_)) ==
    LET items == InOrder(set)
        sum[i \in 1..2 * Len(items) + 1] == IF i > Len(items) THEN 0 ELSE Amount(items[i]) + sum[2 * i] + sum[2 * i + 1]
    IN sum[1]

(************************ A design may define these again ********************)

\* @default Each op that was added to a running service, and each name of a change, oldest first. See Upgrade.tla.
NewCommands == <<>>

\* The library runs GetOp, SetOp, SetAllOp and CountOp by itself, and Laws.tla checks that the design would do the same.

\* @default Gives the string under its key.
GetOp == "_get"
\* @default Stores its one argument under its key, and answers Ok.
SetOp == "_set"
\* @default Does that for each pair of its words.
SetAllOp == "_setAll"
\* @default Its words are keys, and it only removes, so it is taken while memory is full.
DeleteOp == "_delete"
\* @default Gives the number of strings that have not expired.
CountOp == "_count"
\* @default These may make a string longer than any of their words, and have short replies.
GrowingOps == {}
\* @default These answer with no string but that of their key, so more of them fit in an entry.
OneKeyOps == {}

\* @default These store nothing but expiries, so they too are taken while memory is full.
FreeingOps == {}
\* @default These have an id, so full memory must not refuse a repeat.
IdOps == {}
\* @default What then runs in place of one. It changes nothing, and gives the same reply or OutOfMemory.
Recalling(c) == c

\* @default The ops that read s.now or set a deadline,
TimedOps == {}
\* @default and those that an alarm may run.
AlarmOps == {}
\* @default The ops of messages. No client may have one.
MessageOps == {}
\* @default The writes that may lock their key, or answer Pending. They wait for no lock.
LockingOps == {}
\* @default Whether such a write does neither, if its key is not locked already.
EndsAtOnce(c) == FALSE
\* @default The words of a command that may be keys. It waits for their locks, and keeps its place in a pipeline for them.
AwaitedKeys(c) == Keys(c)
\* @default Other writes that the design lacked in release 0.4.0. Like the timed ones, they wait until no node runs that.
LaterOps == {}

\* @default By how many milliseconds Laws.tla lets time pass between two examples.
Delays == {}
\* @default How many examples Laws.tla runs in a row.
Depth == 5
\* @default A record of what must be true of each state.
Invariants(s) == <<>>
\* @default A record of what a counterexample shows of it.
View(s) == s
=============================================================================
