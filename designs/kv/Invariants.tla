----------------------------- MODULE Invariants -----------------------------
(* What is true in every state of the store.                                 *)
EXTENDS Integers, Sequences, FiniteSets, Instep, Linearizable

CONSTANTS Node, Majority, OnceBytes, Min(_, _)
VARIABLES monitor, chosen, role, term, log, commit, sure, applied, table, replies, onceBytes

HistoryIsLinearizable == LinHolds(monitor)

Leaders == {n \in Node : role[n] = "leader"}
Held(n) == LogBase(log[n]) + 1..LogLast(log[n])
HasChosen(n, i) == i <= LogBase(log[n]) \/ (i <= LogLast(log[n]) /\ LogAt(log[n], i) = chosen[i].entry)

OneLeaderPerTerm == \A a, b \in Leaders : term[a] = term[b] => a = b

LogsMatch ==
    \A a, b \in Node : a < b => \A i \in Held(a) \cap Held(b) :
        LogAt(log[a], i).term = LogAt(log[b], i).term => LogAt(log[a], i) = LogAt(log[b], i)

CommittedEntriesAgree == \A n \in Node : commit[n] <= Len(chosen) /\ \A i \in 1..commit[n] : HasChosen(n, i)

(* The same without a ghost, for a recording. It compares the last entry that two nodes have both committed. *)
LastCommitsAgree ==
    \A a, b \in Node : a < b =>
        LET i == Min(commit[a], commit[b])
        IN (i > LogBase(log[a]) /\ i > LogBase(log[b])) => LogAt(log[a], i) = LogAt(log[b], i)

NothingCommittedIsLost == \A n \in Leaders : \A i \in DOMAIN chosen : term[n] >= chosen[i].term => HasChosen(n, i)

(* No majority could elect a leader that lacks the last committed entry. *)
CommittedEntriesAreKept ==
    chosen # <<>> => Cardinality({n \in Node : sure[n] /\ ~HasChosen(n, Len(chosen))}) < Majority

(* No majority would confirm a read for a deposed leader. *)
NoStaleRead ==
    chosen # <<>> => Cardinality({n \in Node : sure[n] /\ term[n] < chosen[Len(chosen)].term}) < Majority

TablesAgree ==
    \A a, b \in Node : (a < b /\ applied[a] = applied[b]) =>
        table[a] = table[b] /\ (onceBytes[a] > OnceBytes \/ onceBytes[b] > OnceBytes \/ replies[a] = replies[b])
=============================================================================
