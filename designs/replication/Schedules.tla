----------------------------- MODULE Schedules ------------------------------
(* The choices for the .cfg files that depend on the state, and the goals.   *)
EXTENDS Judging

CONSTANTS Shortages, Leaders, ShareEra(_, _, _)
VARIABLES links, pulseLinks, clients, operator, boots, electionTimer, beatTimer, reserveGauge,
          apart, weather, plot, script, faultsBefore, issued, owed, node, monitor, chosen, answered,
          term, log, baseTerm, commit, served, applied, ids, role, serving, sure, cursor, writes, blank, sweep, restore, saved, added, savedRows, addedRows, resting, level,
          ordered, lineage, draining, holding, laggards, relayed, skips, sessions, riders, parked, deferred, rows, table, now

Stormy == weather.lull = 0
Unparted(from, to) == (from \in apart) = (to \in apart)
Silent == \A n \in Node : \A lane \in DOMAIN links[n] \cup DOMAIN pulseLinks[n] : ~Unparted(lane[1], n)
Serving == {n \in Node : serving[n]}
AppliedAt(n) == applied[n]
Resting == {n \in Node : resting[n]}
Beaters == Leaders \ Resting
Newest == {n \in Leaders : \A p \in Node : term[p] <= term[n]}   \* the leader that nobody has deposed, if any
Minorities == {nodes \in SUBSET Node : Cardinality(nodes) < Majority}
OneNode == {{n} : n \in Node}
LastNode == {{Replicas}}

(* No write that was sent so far can be committed any more, unless it has been. *)
AtRest ==
    /\ \A c \in ClientIds : owed[c] = <<>>
    /\ \A s \in DOMAIN sweep : sweep[s].node = 0
    /\ \A n \in Node : clients[n].requests = {} /\ parked[n] = <<>> /\ deferred[n] = <<>>
    /\ \E n \in Newest : applied[n] = LogLast(log[n])

(* The work that a node does without waiting for a message, a timer or a flush. *)
Prompt == {"start", "Answer", "AnswerBackup", "AnswerLater", "Apply", "Commit", "Take", "Replicate", "Probe", "Forget", "CatchUp",
           "Admit", "Lead", "Open", "Stand", "DropRead", "Close", "Obey", "EndPoll", "Dispatch", "Resume", "Collect", "Broken"}
Tidy == Prompt \cup {"Compact"}
(* Messages are delivered at once too, so that five nodes stay within reach. *)
Lockstep == (Prompt \cup {"Listen", "Receive", "scene"}) \ {"Admit"}
Queueing == Tidy \ {"Take"}
Unhurried == Lockstep \ {"DropRead"}

(*********************************** Walks ***********************************)

(* A random walk would spend its faults and requests before anything is committed. *)
PacedFaults(n) == Stormy /\ 2 * FaultsSoFar < Len(chosen)
FrequentFaults(n) == Stormy /\ FaultsSoFar <= 2 * Len(chosen)
PacedMenu(c, i) == IF AtRest \/ Cardinality(DOMAIN monitor.pending) < 5 THEN Choices ELSE {}
(* A restore, and then writes. *)
MovingMenu(c, i) ==
    LET store == StoreAt(chosen, Len(chosen))
    IN IF store.run = "" /\ Records(store) = 0 THEN {"claim"}
       ELSE IF store.loading THEN {"restore", "row load"} ELSE {"write", "once"}
PacedHangUps == Len(chosen) % 4 = 0
PacedOrders(i) == 4 * i < Len(chosen)
LikelyNodes == IF Serving = {} THEN {} ELSE Serving \cup {1 + (Len(chosen) % Replicas)}
ServingOrOutdated == LikelyNodes \cup {n \in Node : role[n] = "outdated"}
RecentTickets == LET count == Ticket(StoreAt(chosen, Len(chosen))) IN {t \in count - 2..count + 1 : t >= 0}

(* A constraint on steps: a node that is cut off neither resigns nor runs for election, so it falls further behind. *)
OnlyTheMajorityTimesOut == (Stormy /\ electionTimer' < electionTimer) => \A n \in apart : role'[n] = role[n]

LostWritesWait ==
    \E n \in Node : /\ ~serving[n] /\ writes[n] # <<>> /\ applied[n] \in 0..commit[n] - 1
                    /\ LogAt(log[n], applied[n] + 1).term > served[n]

(* A group that starts with most of its disks empty. It waits until the operator vouches for one. *)
MostlyBlank(nodes) == [n \in nodes |-> [state |-> IF n = 1 THEN "founded" ELSE "blank", armed |-> FALSE]]
FirstOrder(i) == i = 1
TwoOrders(i) == i <= 2

(* A run from a folder that remembers nothing builds on the lineage of its nodes. It refuses nodes of different histories. *)
FromItsNodes(i, nodes) == {l \in {lineage[n] : n \in nodes} : \A n \in nodes : Descends(l, lineage[n])}
LastOrNone(i, nodes) == {<<>>, <<FromInt(i)>>}
AfterEachFault(i) == i <= FaultsSoFar /\ \E n \in Node : ~sure[n]

(* Disks are lost however few copies are left, and the operator trusts what remains. An older version does not bear that. *)
RecklessFaults(n) == Stormy /\ ~InMixedModel /\ 3 * FaultsSoFar < Len(chosen) /\ n \notin apart /\ apart # {}
WhileUnsure(i) == ~InMixedModel /\ i <= 3 * FaultsSoFar /\ \E n \in Node : ~sure[n]

(* A node of 0.4.0 keeps no row for the incarnation that `trust` gives. It gains that with a join entry after its upgrade, *)
(* at the latest with the one that raises the level. So this is TablesAgree, but for that one row of such a node.          *)
MissedItsOffice(n) == InMixedModel /\ ordered # <<>> /\ applied[n] > 0 /\ level[n] < SessionLevel /\ OfficePlace \notin DOMAIN rows[n]
TablesAgreeAfterTrust ==
    \A a, b \in Node : (a < b /\ applied[a] = applied[b] /\ applied[a] >= 0 /\ ShareEra(a, b, applied)) =>
        LET excused == IF MissedItsOffice(a) \/ MissedItsOffice(b) THEN {OfficePlace} ELSE {}
            Compared(n) == <<table[n], RemoveAll(rows[n], excused), now[n], LogLast(ids[n])>>
        IN Compared(a) = Compared(b)

(*********************************** Lulls ***********************************)

PacedLulls == Silent /\ Len(chosen) % 8 = 7
TermsIn(inbox) == UNION {{inbox[lane][i].term : i \in DOMAIN inbox[lane]} : lane \in DOMAIN inbox}
TermsAbout(nodes) == UNION {{term[n]} \cup TermsIn(links[n]) \cup TermsIn(pulseLinks[n]) : n \in nodes}
LullsAfterTrust == PacedLulls /\ Cardinality({n \in Node : applied[n] < 0}) < Majority
SomeNodeIsHollow == \E n \in Node : applied[n] < 0
InStorms(n) == Stormy
StepsSoFar == TLCGet("level")

(* Nodes that answer each other for ever would put off the next timer, and with it the verdict. *)
NodesFallIdle == Stormy \/ Now - weather.since < 400

(* These nodes must elect a leader. One that drains is about to stop, and most disks being empty needs the operator. *)
(* One that has missed a run of `trust` will be unsure once it hears of that.                                       *)
CanElect(nodes) ==
    \/ Cardinality({n \in nodes : sure[n] /\ ~draining[n] /\ \A t \in TermsAbout(nodes) : ~IsLaterRun(t, term[n])}) >= Majority
    \/ nodes = Node /\ Cardinality({n \in Node : blank[n]}) < Majority /\ \A n \in Node : ~draining[n]

Leaderless == Beaters \subseteq apart
NextInTurn ==
    LET Wait(n) == (n - weather.lull - 1) % Replicas
    IN CHOOSE n \in Node \ apart : \A p \in Node \ apart : Wait(n) <= Wait(p)

(* A leader serves and owes nothing, and every node that it can reach is sure and up to date. *)
Healed ==
    \E n \in Serving \ apart :
        /\ \A c \in ClientIds : node[c] = n => owed[c] = <<>>
        /\ \A p \in Node \ apart : sure[p] /\ term[p] = term[n] /\ applied[p] = LogLast(log[n])

(********************************** One node *********************************)

(* A long pipeline of reads, perhaps behind a write. The node takes it all before it answers. *)
DeepMenu(c, i) == IF i = 1 THEN {"get", "incr"} ELSE {"get"}
Greedy == {"start", "Stand", "Lead", "Open", "Submit", "Take", "Collect"}

(* One client pipelines three requests, and another's write falls among them. *)
CrossingMenu(c, i) == IF c = 101 THEN Choices ELSE IF i = 1 THEN {"set"} ELSE {}

(* A whole pipeline is sent before the node takes any of it, so that it can be cut into batches in every way. *)
Gathering == {"start", "Stand", "Lead", "Open", "Submit", "Replicate", "Commit", "Probe", "Answer", "AnswerLater", "Collect", "Broken"}

BeforeApplying(n) == clients[n].requests = {} /\ Len(writes[n]) = Requests /\ Len(chosen) = 2 /\ LogLast(log[n]) = 2

(* Three requests in all, on one connection or two. The node may be killed when they are committed and none is applied. *)
Asks == issued[101] + issued[102]
OrderMenu(c, i) ==
    IF Asks = 3 \/ (c = 102 /\ issued[101] # 2) THEN {} ELSE {"ordered", "get"} \cup (IF Asks = 1 THEN {"added"} ELSE {})
BeforeAnyIsApplied(n) == clients[n].requests = {} /\ applied[n] = 1 /\ Len(chosen) > 1 /\ Len(chosen) = LogLast(log[n])
(* Constraints on steps: a batch leaves no request in the port, or only a few. *)
LeavesAtMost(left) == \A n \in Node : clients[n].requests \ clients'[n].requests # {} => Cardinality(clients'[n].requests) <= left
OneBatch == LeavesAtMost(0)
LongBatches == LeavesAtMost(4)

(* Any first value, any command, and that command again if it has an id. *)
CommandMenu(c, i) == <<{"begin"}, {"any", "any once", "stray"}, {"retry", "reuse"}>>[i]

(* Some keys, and then writes that a sweep must not be confused by. *)
SweptMenu(c, i) == IF i = 1 THEN {"fill"} ELSE {"set", "del", "add"}
MomentMenu(c, i) == <<{"fill"}, {"clear"}, {"claim", "refill"}, {"load"}>>[i]
LinkedMenu(c, i) == <<{"link", "claim"}, {"row", "row load"}, {"row", "claim", "finish"}, {"row", "state"}>>[i]
RivalMenu(c, i) == IF i = 1 THEN {"fill", "claim"} ELSE {"mset"}

(* A restore's steps in any order, among writes and reads. A pipeline of them can share an entry. *)
RestoreMenu(c, i) == {"restore"} \cup (IF i % 2 = 1 THEN {"set once"} ELSE {"get", "state"})
EpochMenu(c, i) == <<{"del once"}, {"claim"}, {"set", "ticket", "retry"}, {"epoch"}, {"retry", "once", "ticket"}, {"retry"}>>[i]
SessionMenu(c, i) == IF i = 1 THEN {"session"} ELSE Choices
ShedMenu(c, i) == IF i <= 2 THEN {"once"} ELSE {"once", "retry"}
ClaimMenu(c, i) == <<{"claim", "set"}, {"set"}, {"claim", "finish"}, {"set", "get"}>>[i]

(*********************************** Plots ***********************************)

PlottedMenu(c, i) == IF i <= Len(script[c]) THEN {script[c][i]} ELSE {}
AllAsked == \A c \in ClientIds : issued[c] = Len(script[c])
PlottedOrders(i) == i <= Head(plot).moves
FirstNode(nodes) == {1}
FromOne(k) == k  \* nonces next to 0, which stands for a sure node
PlottedTargets == {Head(plot).asked}
Calm ==
    /\ Silent /\ beatTimer = 0 /\ (Head(plot).fails = {} \/ FaultsSoFar > faultsBefore)
    /\ \A n \in Node : UnflushedSteps(n) = 0 /\ clients[n].requests = {}
PlottedFaults(n) == Stormy /\ n \in Head(plot).fails /\ FaultsSoFar = faultsBefore
BehindACut(n) == n = 2 /\ LogBase(log[1]) > 0 /\ Silent
OneAttempt == \A s \in DOMAIN sweep : sweep[s].call[1] % 10000 <= 1  \* so a second connection only resumes it
NoNodeIsMarked == \A n \in Node : Fingerprint(level[n]) # Fingerprint("level")
PlottedCandidates == Stormy => \A n \in Node : role[n] = "hopeful" => n \in Head(plot).runs

(*********************************** Tours ***********************************)

Issued(c) == issued[c]
Restarted == {n \in Node : boots[n].state \notin {"founded", "blank"}}
TourIsOver == Touring /\ FaultsSoFar > faultsBefore /\ Head(plot).fails = {}
MayTourOn ==
    /\ ~TourIsOver /\ Head(plot).orders = <<>>
    /\ \A n \in Node : operator[n].requests = {} /\ clients[n].replies = {} /\ clients[n].closed = {}
TourFaults(n) == n \in Head(plot).exposed \cup Head(plot).fails /\ FaultsSoFar = faultsBefore
TourTargets == IF Head(plot).asked = 0 THEN Serving \ apart ELSE {Head(plot).asked}
TourPipeline == Head(plot).pipeline
OnTour == Prompt \cup {"EndTour"}
TidyTour == Tidy \cup {"EndTour"}
TourHangUps == Head(plot).hangUps
TourSweeps == Head(plot).sweeps
(* Where a timer may fire during a flush, the unsplit model must be able to dawdle as long. *)
Dawdling == {"start", "Stand", "Forget", "Obey", "Close", "Collect", "Broken", "EndTour"}

(*********************************** Goals ***********************************)

Crashed == FaultsSoFar > 0
Rejoined == \E n \in Node : sure[n] /\ boots[n].state = "unknown"
(* Unsure nodes have elected a leader without one of them. *)
OpenedWithoutOne == \E n \in Node : role[n] = "leader" /\ Cardinality({p \in Node : sure[p]}) < Majority /\ ~sure[n] /\ \E p \in Node : term[p] < term[n]
Rebuilt == \E n \in Node : sure[n] /\ boots[n].state = "blank" /\ LogBase(log[n]) > 0
(* A step that completes a snapshot of several pieces. *)
Installed == \E n \in Node : cursor[n].i > 0 /\ applied'[n] > applied[n]
(* One that had to wait for room. *)
InstalledAfterAWait == Installed /\ reserveGauge < Shortages
(* A marked snapshot waits for a node that needs it. *)
OfferedMarks == applied[2] = 0 /\ <<1, "copy">> \in DOMAIN links[2]
(* A step in which a node gives up entries that it had applied. *)
GaveUpHistory == \E n \in Node : applied[n] > 1 /\ applied'[n] < 0 /\ LogLast(log'[n]) = 0 /\ role'[n] = "follower"
(* A step that learns of a level and of a restore together. *)
LearntFromSnapshot == \E n \in Node : level'[n] > level[n] /\ restore'[n] # restore[n]
Obeyed == \E n \in Node : operator[n].replies # {}
(* An entry with three commands, and one from which a SET has been dropped. *)
Batched == \E i \in DOMAIN chosen : Len(CommandsOf(chosen[i].entry)) = 3
Coalesced ==
    \E n \in Node : \E i \in LogBase(log[n]) + 1..LogLast(log[n]) :
        /\ Len(SelectSeq(WithRiders(writes[n], riders[n]), LAMBDA w : w.index = i /\ w.cmd.op = "set")) > 1
        /\ Len(CommandsOf(LogAt(log[n], i))) = 1 /\ Len(LogAt(log[n], i).cmd.args) = 1
(* A read that rides ahead of its entry's first write. *)
RodeAhead == \E n \in Node : writes[n] # <<>> /\ Head(writes[n]).cmd.op = "get"
(* A backup that has outlasted a change and a new key, and a restore that has loaded keys and finished. *)
PreservedRows == \E n \in Node : savedRows[n] # <<>> /\ addedRows[n] # <<>>
Preserved == \E n \in Node : saved[n] # <<>> /\ added[n] # <<>>
ThirdPage == \E s \in DOMAIN sweep : sweep[s].op = "backup" /\ ~sweep[s].marked /\ sweep[s].id[2] = 2
(* A new leader gives a cut's page after a write, or a follower does. *)
ResumedAt(n) == \E s \in DOMAIN sweep : /\ sweep[s].node = n /\ sweep[s].call[1] # sweep[s].id[1] /\ saved[n] # <<>>
                                        /\ \E r \in PortReplies(clients[n], sweep[s].id[1]) : r.body.kind = "list"
BackupResumed == serving[2] /\ ResumedAt(2)
FollowerGavePage == \E n \in Node : role[n] = "follower" /\ ResumedAt(n)
(* A committed write that waits for a hold, and a hold by a leader whose successor has applied more. *)
HeldBack == \E n \in Node : holding[n] /\ applied[n] < commit[n]
HeldWhileDeposed == \E n, p \in Serving : holding[n] /\ term[p] > term[n] /\ applied[p] > applied[n] + 1
(* A page that comes after a release, and after a write which that let through. *)
Released == \E s \in DOMAIN sweep, n \in Node : sweep[s].marked /\ sweep[s].id[2] = 3 /\ saved[n] # <<>>
Restored == \E n \in Node : restore[n].loaded > 0 /\ ~restore[n].loading
(* An entry with a large value between small ones, and a follower that has run a long entry. *)
MixedSizes ==
    \E at \in DOMAIN chosen :
        LET commands == CommandsOf(chosen[at].entry)
            IsLarge(c) == \E j \in DOMAIN c.args : Len(c.args[j]) > Len(Large)
        IN Len(commands) = 3 /\ \A i \in 1..3 : IsLarge(commands[i]) = (i = 2)
FollowerRanBatch == \E n \in Node \ Leaders : applied[n] > 0 /\ Len(CommandsOf(chosen[applied[n]].entry)) > 4
(* A lull in which the nodes that are left had to elect a leader. *)
Succeeded == ~Stormy /\ apart # {} /\ weather.timeouts < LullRounds * Cardinality(Node \ apart) /\ Healed
(* A leader that has committed an entry which its laggards have not been sent, and one that then loses its place. *)
Lags(n) == laggards[n] # {} /\ commit[n] > relayed[n]
Lagged == \E n \in Serving : Lags(n)
LostWhileLagging == \E n \in Serving : Lags(n) /\ ~serving'[n]
(* A step in which a node that did not take them runs numbered SETs as one command, and one in which some have run before. *)
RunsSets(Is(_, _)) ==
    \E n \in Node : /\ applied[n] > 0 /\ applied'[n] = applied[n] + 1 /\ writes[n] = <<>>
                    /\ \E i \in DOMAIN CommandsOf(chosen[applied'[n]].entry) :
                        LET c == CommandsOf(chosen[applied'[n]].entry)[i] IN c.op = "_sets" /\ Is(c, sessions[n])
RanSets == RunsSets(LAMBDA c, open : TRUE)
RanSomeSets == RunsSets(LAMBDA c, open : c.id \in DOMAIN open /\ open[c.id].last + c.ticket \in 0..Span(c) - 2)
(* A number that two leaders have committed, a snapshot with a reply of a session, and sessions that a join entry ends. *)
ResentToSuccessor ==
    chosen # <<>> /\ LET last == chosen[Len(chosen)].entry
                     IN last.cmd.id # "" /\ \E i \in DOMAIN chosen : chosen[i].entry.cmd = last.cmd /\ chosen[i].entry.term < last.term
InstalledSessions == \E n \in Node : applied[n] < 0 /\ \E name \in DOMAIN sessions'[n] : sessions'[n][name].notes # <<>>
EndedByLevel == \E n \in Node : sessions[n] # <<>> /\ sessions'[n] = <<>> /\ level'[n] < SessionLevel
EndedByTrust == \E n \in Node : sessions[n] # <<>> /\ sessions'[n] = <<>> /\ level'[n] >= SessionLevel
IdForgotten == \E n \in Node : LogBase(ids[n]) > 0
(* A step in which a follower forgets an id that its leader has had no room for. *)
IdShed == \E n \in Node \ Leaders : applied[n] > 0 /\ applied'[n] = applied[n] + 1 /\ LogBase(ids'[n]) > LogBase(ids[n])
(* A leader that serves beside a node of another history, whose run of `trust` began the same era. *)
Estranged == \E n \in Serving, p \in Node : Len(lineage[p]) = Len(lineage[n]) /\ lineage[p] # lineage[n]
Untied == \E n \in Serving, p \in Node : IsUntied(term[p], term[n])
(* A candidate that skips a timeout, and stays one. *)
BackedOff == \E n \in Node : role[n] = "candidate" /\ role'[n] = "candidate" /\ skips'[n] < skips[n]
TookOver == \E n \in Node : role[n] = "follower" /\ role'[n] = "candidate"
(* A step that ends a leader's rest after a write. *)
Woken == \E n \in Serving : resting[n] /\ ~resting'[n] /\ serving'[n] /\ LogLast(log[n]) > 1
LeaderChanged == \E a, b \in answered : a.node # b.node
AnsweredAcrossFailover == \E a, b \in answered : a.client # b.client /\ a.node # b.node /\ a.faults = 0 /\ b.faults > 0
=============================================================================
