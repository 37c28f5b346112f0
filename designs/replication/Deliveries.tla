----------------------------- MODULE Deliveries -----------------------------
(* Only for the model: what must be true of Posting.tla, in a group that     *)
(* writes to itself. The library's own machine keeps each word that it has   *)
(* told, and each that it has heard.                                         *)
EXTENDS Judging

VARIABLES chosen, applied, rows, serving, toWrite, flying, receipts, filed, undated, log, table,
          clients, locked, claims, writes, deferred, halted, yielding, promised, marks, parked, monitor

Tally(n, name) == ValueOr(rows[n], Pack(<<name, "k">>), "")

RECURSIVE Told(_)
Told(commands) == IF commands = <<>> THEN "" ELSE (IF Head(commands).key = "k" THEN Head(commands).args[1] ELSE "") \o Told(Tail(commands))

EachMessageRunsOnceInOrder ==
    \A n \in Node : applied[n] \in 0..Len(chosen) =>
        Tally(n, "told") = Tally(n, "heard") \o Told(UnderWay(AsOneServer(MachineState(<<>>, rows[n], 0))))

(* A leader will write again to each group that lacks a parcel, and turns a letter away only while it has another to run. *)
NoParcelIsForgotten ==
    \A n \in Node : serving[n] =>
        /\ \A g \in 0..Office(rows[n]).reach - 1 :
            Route(rows[n], g).last > Max(Route(rows[n], g).trimmed, ValueOr(receipts[n], g, 0)) => g \in toWrite[n] \cup flying[n]
        /\ filed[n] # {} /\ undated[n] = <<>> => \E i \in applied[n] + 1..LogLast(log[n]) : LogAt(log[n], i).cmd.op = "_letter"

(* In dated.cfg no request brings the time, so only a letter can have. *)
LentLater == \E n \in Node : "k" \in DOMAIN table[n] /\ ToInt(table[n]["k"]) > 2 /\ Route(rows[n], 0).last = 1

OutboxEmptied == \E n \in Node : Route(rows[n], 0).trimmed = 2

(********************************* Locking.tla ********************************)

LocksHide == \A n \in Node : \A r \in clients[n].replies : r.body # Bulk("hidden") /\ ~IsPending(r.body)

(* `simulate` holds every machine to this, and only the library's own has its keys for tokens. *)
LocksFollowTheRows ==
    \A n \in Node : locked[n] = LocksAmong(DOMAIN rows[n]) /\ (LockingOps = {"lock", "poke"} => DOMAIN promised[n] \subseteq locked[n])

(* A node of release 0.5.0 breaks this. *)
LocksSurviveSnapshots == InMixedModel \/ LocksFollowTheRows

NobodyWaitsInVain ==
    \A n \in Node : /\ halted[n] = {deferred[n][i].conn : i \in DOMAIN deferred[n]}
                    /\ deferred[n] # <<>> => yielding[n] # {}
                    /\ (serving[n] /\ writes[n] = <<>>) => claims[n] = <<>>
                    /\ (writes[n] = <<>> /\ promised[n] = <<>>) => marks[n] = <<>>

(* Until a locking command is answered, no later request of its connection is taken for one of its other keys. *)
NobodyOvertakes ==
    InMixedModel \/ \A n \in Node :
        LET Names(queue) == {<<queue[i].conn, queue[i].seq>> : i \in DOMAIN queue}
            untaken == Names(deferred[n] \o parked[n] \o InOrder(clients[n].requests))
        IN \A a \in UNION {Names(promised[n][t]) : t \in DOMAIN promised[n]} : \A b \in DOMAIN monitor.pending \ untaken :
            LET first == monitor.pending[a].op IN (a[1] = b[1] /\ a[2] < b[2]) => monitor.pending[b].op.key \notin Keys(first) \ {first.key}

(* Reads may not yet see what another node than the leader has applied. *)
OnlyServersResolve ==
    [][\A n \in Node : \A r \in clients'[n].replies \ clients[n].replies : \A t \in DOMAIN promised[n] : \A i \in DOMAIN promised[n][t] :
        (promised[n][t][i].conn = r.conn /\ promised[n][t][i].seq = r.seq /\ IsResult(r.body)) => serving[n] \/ InMixedModel]_clients

InstalledALock == \E n \in Node : LogBase(log'[n]) > applied[n] /\ LocksAmong(DOMAIN rows'[n]) # {}

TurnsWereTaken == \E n \in Node : Len(deferred[n]) = 2 /\ deferred[n][2].body.op = "lock" /\ Cardinality(halted[n]) = 2
WaitEnded == \E n \in Node : \E r \in clients[n].replies : r.body = StillLocked
LockWithheld == \E n \in Node : \E r \in clients[n].replies : r.body = NotYetFixed

LockMenu(c, i) == IF c % 2 = 1 THEN <<{"lock"}, {"lock", "get"}>>[i] ELSE <<{"get", "set"}, {}>>[i]
LockoutMenu(c, i) == <<{"session"}, {"lock far"}, {"set once", "next set"}>>[i]
RouteMenu(c, i) == <<{"long tell"}, {"routes", "state", "forge"}>>[i]
MailLoadMenu(c, i) == <<{"claim"}, {"mail load"}, {"mail load", "finish"}, {"tell"}>>[i]

Elsewhere(slot) == 1
FarElsewhere(slot) == IF slot = ClusterSlot("far") THEN 1 ELSE 0
=============================================================================
