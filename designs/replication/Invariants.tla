----------------------------- MODULE Invariants -----------------------------
(* What is true in every state of the store. The first invariant is what     *)
(* clients are promised. The others are why it holds, and they fail sooner.  *)
EXTENDS Judging

CONSTANTS NoteBytes, Recalled(_, _)
VARIABLES clients, operator, boots, monitor, chosen, owed, node, ordered,
          term, lineage, log, baseTerm, blank, applied, table, rows, now, parked, deferred, promised, replies, asked, ids, onceBytes, restore,
          role, serving, sure, nonce, commit, nonces, blanks, match, round, confirmed, served, reads, later, writes, riders, conns,
          cursor, kept, older, backup, cutName, saved, added, gathered, words, opener, sessions, noteBytes

Leaders == {n \in Node : role[n] = "leader"}
Started == {n \in Node : role[n] # "new" \/ sure[n] \/ nonce[n] # 0}
Whole == {n \in Node : applied[n] >= 0}  \* the others are taking a snapshot
Lesser(a, b) == IF a < b THEN a ELSE b
Elements(sequence) == {sequence[i] : i \in DOMAIN sequence}
Held(n) == LogBase(log[n]) + 1..LogLast(log[n])
TermOf(n, i) == IF i \in Held(n) THEN LogAt(log[n], i).term ELSE baseTerm[n]
HasChosen(n, i) == i <= LogBase(log[n]) \/ (i <= LogLast(log[n]) /\ LogAt(log[n], i) = chosen[i].entry)
(* Runs of `trust` that knew nothing of each other may have used the same terms. *)
AreKin(a, b) == \A i \in 1..Lesser(Len(lineage[a]), Len(lineage[b])) : lineage[a][i] = lineage[b][i]
NoSureMajority(Has(_)) == 2 * Cardinality({n \in Node : sure[n] /\ Has(n)}) <= Cardinality(Node)

(********************************** Clients **********************************)

HistoryIsLinearizable == LinHolds(monitor)

(* With no request under way, the replies so far explain the committed log. They need not show its level. *)
RepliesExplainTheLog ==
    LET store == StoreAt(chosen, Len(chosen))
    IN monitor.pending = <<>> => \E w \in monitor.worlds : [w.state EXCEPT !.lacks = store.lacks] = store

(* The same for clients that hide their sessions from the monitor. *)
ResendsExplainTheLog == monitor.pending = <<>> => \E w \in monitor.worlds : w.state.data = StoreAt(chosen, Len(chosen)).data

(* Only the machine may tell one of its own ids that there is no room. *)
OwnIdsAreNotRefused ==
    \A n \in Node : \A q \in Elements(reads[n] \o later[n] \o IF InMixedModel THEN <<>> ELSE writes[n]) :
        (q.cmd.op = "refused" /\ <<q.conn, q.seq>> \in DOMAIN monitor.pending) => monitor.pending[<<q.conn, q.seq>>].op.op \notin IdOps

(* Each request that a client waits for is in exactly one place, so it gets one reply. *)
NoRequestIsLost ==
    \A c \in ClientIds : (owed[c] # <<>> /\ PortIsOpen(clients[node[c]], owed[c][1][1])) =>
        LET n == node[c]
            Own(r) == r.conn = owed[c][1][1]
            queued == SelectSeq(InOrder(UNION {Elements(promised[n][t]) : t \in DOMAIN promised[n]})
                                \o deferred[n] \o parked[n] \o reads[n] \o later[n] \o WithRiders(writes[n], riders[n]), Own)
            inPort == {r \in clients[n].requests \cup clients[n].replies : Own(r)}
        IN /\ {<<r.conn, r.seq>> : r \in Elements(queued) \cup inPort} = Elements(owed[c])
           /\ Len(queued) + Cardinality(inPort) = Len(owed[c])

(* A node keeps nothing for a connection whose closing it has read, and tells the operator whether it knows an order.
   In a mixed model, a node of an earlier release may begin a backup for a connection that has broken. *)
PortsAreInOrder ==
    \A n \in Node :
        /\ DOMAIN conns[n] \subseteq clients[n].open \cup clients[n].closed
        /\ IF backup[n].pages > 0 THEN InMixedModel \/ cutName[n] > 0 \/ backup[n].conn \in DOMAIN conns[n] ELSE saved[n] = <<>> /\ added[n] = <<>>
        /\ \A r \in operator[n].replies : r.body = (ordered[r.conn] # "other")

(********************************** Leaders **********************************)

OneLeaderPerTerm == \A a, b \in Leaders : (term[a] = term[b] /\ AreKin(a, b)) => a = b

(* No majority would vote again in a leader's term, or follow an earlier leader. *)
LeadersWereElected == \A a \in Leaders : NoSureMajority(LAMBDA n : term[n] < term[a])

(* No majority would confirm a read for a deposed leader, in a round or through the fence. *)
NoStaleRead ==
    /\ chosen # <<>> => NoSureMajority(LAMBDA n : term[n] < chosen[Len(chosen)].term)
    /\ \A n \in Node : FenceValue(clients[n]) # 0 => sure[n] /\ FenceValue(clients[n]) = term[n]

(* A node that has dropped its table holds no entries, has none to cut, and does not lead. No other takes a later piece. *)
HollowNodesFollow ==
    \A n \in Node : IF n \in Whole THEN cursor[n].n = 0
                    ELSE Held(n) = {} /\ kept[n] = 0 /\ older[n] = 0 /\ role[n] \in {"new", "follower", "outdated"}

(* A node serves only as a leader that has applied all that earlier leaders committed. *)
ServersAreCurrent ==
    \A n \in Node : serving[n] =>
        /\ role[n] = "leader" /\ sure[n] /\ served[n] = term[n]
        /\ TermOf(n, applied[n]) = term[n]
        /\ confirmed[n] <= round[n]

(************************************ Logs ***********************************)

(* Take leaves no write behind, which would go into an entry of a later term, and no read that waits for an entry to come. *)
EntriesAreSealed ==
    \A n \in Node :
        /\ gathered[n] = <<>> /\ words[n] = <<>> /\ opener[n] = 0
        /\ serving[n] => \A i \in 1..Len(writes[n]) : writes[n][i].index <= LogLast(log[n])

(* Two entries with one term and index are the same, and so are the entries before them. *)
LogsMatch ==
    \A a, b \in Node : (a < b /\ AreKin(a, b)) => \A i \in Held(a) \cap Held(b) :
        LogAt(log[a], i).term = LogAt(log[b], i).term =>
            LogAt(log[a], i) = LogAt(log[b], i) /\ TermOf(a, i - 1) = TermOf(b, i - 1)

CommittedEntriesAgree ==
    \A n \in Node :
        /\ commit[n] <= Len(chosen) /\ commit[n] <= LogLast(log[n])
        /\ \A i \in LogBase(log[n]) + 1..commit[n] : LogAt(log[n], i) = chosen[i].entry
        /\ (n \in Whole => LogBase(log[n]) <= applied[n]) /\ (n \in Started => applied[n] <= commit[n])
        /\ baseTerm[n] = IF LogBase(log[n]) = 0 THEN 0 ELSE chosen[LogBase(log[n])].entry.term

NothingCommittedIsLost == \A n \in Leaders : \A i \in DOMAIN chosen : term[n] >= chosen[i].term => HasChosen(n, i)

(* No majority could elect a leader that lacks the last committed entry. *)
CommittedEntriesAreKept == chosen # <<>> => NoSureMajority(LAMBDA n : n \notin Whole \/ ~HasChosen(n, Len(chosen)))

(* A follower has what its leader counts it for, unless a later leader or a fault took that away. *)
AcknowledgedEntriesAreKept ==
    \A a \in Leaders : \A b \in Node \ {a} :
        LET i == match[a][b]
        IN (i > 0 /\ AreKin(a, b) /\ sure[b] /\ nonces[a][b] = 0 /\ term[b] <= term[a]) =>
            /\ i <= LogLast(log[a]) /\ i <= LogLast(log[b])
            /\ (i >= LogBase(log[a]) /\ i >= LogBase(log[b])) => TermOf(a, i) = TermOf(b, i)

(*********************************** Tables **********************************)

(* A node's table and request ids are what the specification makes of the entries that it has applied. *)
TablesFollowTheLog ==
    \A n \in Whole :
        LET store == StoreAt(chosen, applied[n])
            forgotten == LogBase(ids[n]) - store.epoch
            due == IF CutAt(chosen, applied[n]) - store.epoch > Forgotten(store) THEN CutAt(chosen, applied[n]) - store.epoch ELSE Forgotten(store)
            remembered == {store.used[i] : i \in forgotten + 1..Len(store.used)}
        IN /\ applied[n] <= Len(chosen)
           /\ Swept(AsOneServer(StateLacking(table[n], rows[n], now[n], store.lacks))) = Swept(StateOf(store))
           /\ restore[n] = [run |-> store.run, loading |-> store.loading, loaded |-> store.loaded]
           /\ LogLast(ids[n]) = Ticket(store)
           /\ DOMAIN asked[n] = DOMAIN replies[n]
           /\ {<<id, asked[n][id], replies[n][id]>> : id \in DOMAIN replies[n]} = {<<u.id, Fingerprint(u.command), u.reply>> : u \in remembered}
           /\ \A i \in LogBase(ids[n]) + 1..LogLast(ids[n]) : LogAt(ids[n], i) = store.used[i - store.epoch].id
           /\ IF onceBytes[n] <= OnceBytes THEN forgotten = due ELSE forgotten < due

(* Those of a machine that sends messages are about all groups together. A model and `simulate` have only one. *)
MachineInvariantsHoldInOneGroup ==
    \A n \in Whole : LET claims == Design!Invariants(AsOneServer(MachineState(table[n], rows[n], now[n])))
                     IN restore[n].loading \/ \A name \in DOMAIN claims : claims[name]
MachineInvariantsHold == MessageOps = {} => MachineInvariantsHoldInOneGroup

RECURSIVE Sum(_)
Sum(f) == IF f = <<>> THEN 0 ELSE LET x == CHOOSE y \in DOMAIN f : TRUE IN f[x] + Sum(Remove(f, x))

(* So are its sessions, except that it may have settled more, to keep their replies within bounds. *)
SessionsFollowTheLog ==
    \A n \in Whole :
        LET due == Elements(StoreAt(chosen, applied[n]).sessions)
        IN /\ DOMAIN sessions[n] = {s.name : s \in due}
           /\ noteBytes[n] <= NoteBytes /\ noteBytes[n] = Sum([name \in DOMAIN sessions[n] |-> sessions[n][name].bytes])
           /\ \A s \in due :
                LET own == sessions[n][s.name]
                IN /\ HasUsed(s, own.last) /\ ~HasUsed(s, own.last + 1) /\ own.settled >= s.settled
                   /\ \A i \in own.settled + 1..own.last : Recalled(own, i) = Again(s, i)
                   /\ \A note \in Elements(own.notes) : note.last > own.settled
                   /\ own.bytes = Sum([i \in DOMAIN own.notes |-> 128 + Len(own.notes[i].reply.text)])

(* Nodes that have applied the same entries store the same, once they have forgotten the ids that they must. *)
ReplicasAgree ==
    \A a, b \in {n \in Whole : onceBytes[n] <= OnceBytes} :
        (a < b /\ applied[a] = applied[b] /\ ~InMixedModel) => Replicated(a) = Replicated(b)

(* Keep what you add in `rows`, or list its variable as one that a restore may lose. *)
BackupsLeaveNothingOut == InMixedModel \/ \A n \in Node : DOMAIN Replicated(n) \subseteq RestoredVariables \cup RenewedVariables

(******************************** Real runs **********************************)
(* verify evaluates these on a running cluster. So they use no ghost, and      *)
(* each looks at one entry of a log, or at the digest of a table.              *)

(* Each `trust` begins an era of terms, and may give up committed entries. So nodes must agree only *)
(* once they are in one era, and have committed an entry of it.                                     *)
Era(t) == t \div EraTerms
IsOfEra(n, i, era) == Era(term[n]) = era /\ Era(TermOf(n, i)) = era
ShareEra(a, b, index) == AreKin(a, b) /\ IsOfEra(a, index[a], Era(term[a])) /\ IsOfEra(b, index[b], Era(term[a]))

BothHold(a, b, i) == i \in Held(a) /\ i \in Held(b)

LastEntriesMatch ==
    \A a, b \in Node :
        LET i == Lesser(LogLast(log[a]), LogLast(log[b]))
        IN (a < b /\ AreKin(a, b) /\ BothHold(a, b, i) /\ TermOf(a, i) = TermOf(b, i)) => LogAt(log[a], i) = LogAt(log[b], i)

LastCommitsAgree ==
    \A a, b \in Node :
        LET i == Lesser(commit[a], commit[b])
        IN (a < b /\ BothHold(a, b, i) /\ ShareEra(a, b, commit)) => LogAt(log[a], i) = LogAt(log[b], i)

(* A leader has the last entry that a node of no later term knows to be committed. *)
LeadersHoldCommits ==
    \A a \in Leaders : \A b \in Node : (term[b] <= term[a] /\ AreKin(a, b) /\ IsOfEra(b, commit[b], Era(term[a]))) =>
        /\ commit[b] <= LogLast(log[a])
        /\ BothHold(a, b, commit[b]) => TermOf(a, commit[b]) = TermOf(b, commit[b])

TablesAgree ==
    \A a, b \in Whole : (a < b /\ applied[a] = applied[b] /\ ShareEra(a, b, applied)) =>
        /\ Fingerprint(table[a]) = Fingerprint(table[b]) /\ Fingerprint(rows[a]) = Fingerprint(rows[b])
        /\ now[a] = now[b] /\ LogLast(ids[a]) = LogLast(ids[b])

(********************************* Old disks *********************************)

(* A follower that its leader counts has the leader's history, whatever `trust` has given up. *)
FollowersShareTheHistory ==
    \A a \in Leaders : \A b \in Whole \ {a} :
        (match[a][b] > 0 /\ AreKin(a, b) /\ sure[b] /\ nonces[a][b] = 0 /\ term[b] = term[a] /\ applied[a] = applied[b]) =>
            table[a] = table[b] /\ rows[a] = rows[b]

(* A node counts itself as it would count another, and its witness vouches only for a sure one. *)
UnsureNodesKnowIt ==
    \A n \in Started :
        /\ IF sure[n] THEN nonces[n][n] = 0 /\ ~blank[n] ELSE nonces[n][n] = nonce[n] /\ nonce[n] # 0 /\ ~boots[n].armed
        /\ blank[n] = (n \in blanks[n])
        /\ boots[n].state # "founded" => nonce[n] # 0
        /\ (boots[n].state = "blank" /\ ~sure[n]) => blank[n] \/ Era(term[n]) > 0  \* where BlankUntilSure says it
=============================================================================
