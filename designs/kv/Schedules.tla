----------------------------- MODULE Schedules ------------------------------
(* The choices for the .cfg files that depend on the state, and the goals.   *)
EXTENDS Workload

CONSTANTS Replicas, Node, Majority, Leaders
VARIABLES links, pulseLinks, clients, operator, boots, electionTimer, beatTimer,
          apart, weather, plot, script, faultsBefore, issued, owed, node, monitor, chosen, answered,
          term, log, commit, served, applied, ids, role, serving, sure, cursor, writes, blank, sweep, restore, saved, added, resting, level

Unparted(from, to) == (from \in apart) = (to \in apart)
Silent == \A n \in Node : \A lane \in DOMAIN links[n] \cup DOMAIN pulseLinks[n] : ~Unparted(lane[1], n)
Serving == {n \in Node : serving[n]}
AppliedAt(n) == applied[n]
Beaters == {n \in Leaders : ~resting[n]}
Newest == {n \in Leaders : \A p \in Node : term[p] <= term[n]}   \* the leader that nobody has deposed, if any
Minorities == {nodes \in SUBSET Node : Cardinality(nodes) < Majority}
OneNode == {{n} : n \in Node}
LastNode == {{Replicas}}

(* No write that was sent so far can be committed any more, unless it has been. *)
AtRest ==
    /\ \A c \in ClientIds : owed[c] = <<>>
    /\ \A s \in DOMAIN sweep : sweep[s].node = 0
    /\ \A n \in Node : clients[n].requests = {}
    /\ \E n \in Newest : applied[n] = LogLast(log[n])

(* The work that a node does without waiting for a message, a timer or a flush. *)
Prompt == {"start", "Answer", "AnswerBackup", "AnswerLater", "Apply", "Commit", "Take", "Replicate", "Probe", "Forget", "CatchUp",
           "Admit", "Lead", "Open", "Stand", "DropRead", "Close", "Obey", "Collect", "Broken"}
Tidy == Prompt \cup {"Compact"}
(* Messages are delivered at once too, so that five nodes stay within reach. *)
Lockstep == (Prompt \cup {"Listen", "Receive", "scene"}) \ {"Admit"}
Unhurried == Lockstep \ {"DropRead"}

(*********************************** Walks ***********************************)

(* A random walk would spend its faults and requests before anything is committed. *)
Stormy == weather.lull = 0
PacedFaults(n) == Stormy /\ 2 * FaultsSoFar < Len(chosen)
FrequentFaults(n) == Stormy /\ FaultsSoFar <= 2 * Len(chosen)
PacedMenu(c, i) == IF Stormy /\ (AtRest \/ Cardinality(DOMAIN monitor.pending) < 5) THEN Choices ELSE {}
(* A restore, and then writes. *)
MovingMenu(c, i) ==
    LET store == StoreAt(chosen, Len(chosen))
    IN IF store.run = "" /\ DOMAIN store.data = {} THEN {"claim"}
       ELSE IF store.loading THEN {"restore"} ELSE {"write", "once"}
PacedHangUps == Len(chosen) % 4 = 0
PacedOrders(i) == Stormy /\ 4 * i < Len(chosen)
LikelyNodes == IF Serving = {} THEN {} ELSE Serving \cup {1 + (Len(chosen) % Replicas)}
ServingOrOutdated == LikelyNodes \cup {n \in Node : role[n] = "outdated"}
RecentTickets == LET count == Ticket(StoreAt(chosen, Len(chosen))) IN {t \in count - 2..count + 1 : t >= 0}

(* A constraint on steps: a node that is cut off neither resigns nor runs for election, so it falls further behind. *)
OnlyTheMajorityTimesOut == electionTimer' < electionTimer => \A n \in apart : role'[n] = role[n]

LostWritesWait ==
    \E n \in Node : /\ ~serving[n] /\ writes[n] # <<>> /\ applied[n] \in 0..commit[n] - 1
                    /\ LogAt(log[n], applied[n] + 1).term > served[n]

(* A lull ends with a leader that serves and owes nothing, and with every node sure and up to date. *)
(* The exception is a group in which most disks are empty, which waits for the operator.                *)
LullsHeal ==
    [][(weather.lull = 1 /\ Cardinality({p \in Node : blank[p]}) < Majority) => \A n \in Newest :
        /\ serving[n] /\ \A c \in ClientIds : node[c] = n => owed[c] = <<>>
        /\ \A p \in Node : sure[p] /\ applied[p] = LogLast(log[n])]_(weather.lull)

(* A group that starts with most of its disks empty. It waits until the operator vouches for one. *)
MostlyBlank(nodes) == [n \in nodes |-> [state |-> IF n = 1 THEN "founded" ELSE "blank", armed |-> FALSE]]
FirstOrder(i) == i = 1
TwoOrders(i) == i <= 2

(********************************** One node *********************************)

(* A long pipeline of reads, perhaps behind a write. The node takes it all before it answers. *)
DeepMenu(c, i) == IF i = 1 THEN {"get", "incr"} ELSE {"get"}
Greedy == {"start", "Stand", "Lead", "Open", "Submit", "Take", "Collect"}

(* One client pipelines three requests, and another's write falls among them. *)
CrossingMenu(c, i) == IF c = 101 THEN Choices ELSE IF i = 1 THEN {"set"} ELSE {}

(* A whole pipeline is sent before the node takes any of it, so that it can be cut into batches in every way. *)
Gathering == {"start", "Stand", "Lead", "Open", "Submit", "Replicate", "Commit", "Probe", "Answer", "AnswerLater", "Collect", "Broken"}

BeforeApplying(n) == clients[n].requests = {} /\ Len(writes[n]) = Requests /\ Len(chosen) = 2 /\ LogLast(log[n]) = 2

(* Any first value, any command, and that command again if it has an id. *)
CommandMenu(c, i) == <<{"begin"}, {"any", "any once", "stray"}, {"retry", "reuse"}>>[i]

(* Some keys, and then writes that a sweep must not be confused by. *)
SweptMenu(c, i) == IF i = 1 THEN {"fill"} ELSE {"set", "del", "add"}
MomentMenu(c, i) == <<{"fill"}, {"clear"}, {"claim", "refill"}, {"load"}>>[i]
RivalMenu(c, i) == IF i = 1 THEN {"fill", "claim"} ELSE {"mset"}

(* A restore's steps in any order, among writes and reads. A pipeline of them can share an entry. *)
RestoreMenu(c, i) == {"restore"} \cup (IF i % 2 = 1 THEN {"set once"} ELSE {"get", "state"})
EpochMenu(c, i) == <<{"del once"}, {"claim"}, {"set", "ticket"}, {"epoch"}, {"retry", "once", "ticket"}, {"retry"}>>[i]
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
PlottedFaults(n) == n \in Head(plot).fails /\ FaultsSoFar = faultsBefore
PlottedCandidates == \A n \in Node : role[n] = "hopeful" => n \in Head(plot).runs

(*********************************** Goals ***********************************)

Crashed == FaultsSoFar > 0
Rejoined == \E n \in Node : sure[n] /\ boots[n].state = "unknown"
Rebuilt == \E n \in Node : sure[n] /\ boots[n].state = "blank" /\ LogBase(log[n]) > 0
(* A step that completes a snapshot of several pieces. *)
Installed == \E n \in Node : cursor[n].i > 0 /\ applied'[n] > applied[n]
(* A step that learns of a level and of a restore together. *)
LearntFromSnapshot == \E n \in Node : level'[n] > level[n] /\ restore'[n] # restore[n]
Obeyed == \E n \in Node : operator[n].replies # {}
(* An entry with three commands, and one from which a SET has been dropped. *)
Batched == \E i \in DOMAIN chosen : Len(CommandsOf(chosen[i].entry)) = 3
Coalesced ==
    \E n \in Node : \E i \in LogBase(log[n]) + 1..LogLast(log[n]) :
        /\ Len(SelectSeq(writes[n], LAMBDA w : w.index = i /\ w.cmd.op = "set")) > 1
        /\ Len(CommandsOf(LogAt(log[n], i))) = 1 /\ Len(LogAt(log[n], i).cmd.args) = 1
(* A backup that has outlasted a change and a new key, and a restore that has loaded keys and finished. *)
Preserved == \E n \in Node : saved[n] # <<>> /\ added[n] # <<>>
ThirdPage == \E s \in DOMAIN sweep : sweep[s].op = "backup" /\ sweep[s].id[2] = 2
Restored == \E n \in Node : restore[n].loaded > 0 /\ ~restore[n].loading
IdForgotten == \E n \in Node : LogBase(ids[n]) > 0
TookOver == \E n \in Node : role[n] = "follower" /\ role'[n] = "candidate"
(* A step that ends a leader's rest after a write. *)
Woken == \E n \in Serving : resting[n] /\ ~resting'[n] /\ serving'[n] /\ LogLast(log[n]) > 1
LeaderChanged == \E a, b \in answered : a.node # b.node
AnsweredAcrossFailover == \E a, b \in answered : a.client # b.client /\ a.node # b.node /\ a.faults = 0 /\ b.faults > 0
=============================================================================
