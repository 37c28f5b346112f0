----------------------------- MODULE Schedules ------------------------------
(* The choices for the .cfg files that depend on the state, and the goals.   *)
EXTENDS Workload

CONSTANTS Replicas, Node, Majority, Leaders
VARIABLES links, pulseLinks, clients, boots, beatTimer, apart, plot, script, faultsBefore, issued, monitor, chosen, answered,
          role, serving, sure, log, applied, ids, cursor, placed

Unparted(from, to) == (from \in apart) = (to \in apart)
Silent == \A n \in Node : \A lane \in DOMAIN links[n] \cup DOMAIN pulseLinks[n] : ~Unparted(lane[1], n)
Serving == {n \in Node : serving[n]}
AllNodes == Node
Minorities == {nodes \in SUBSET Node : Cardinality(nodes) < Majority}
OneNode == {{n} : n \in Node}
LastNode == {{Replicas}}

(* A random walk would spend its faults and requests before anything is committed. *)
PacedFaults(n) == FaultsSoFar < Len(chosen)
PacedMenu(c, i) == IF i <= 2 * Len(chosen) /\ Cardinality(DOMAIN monitor.pending) < 6 THEN Choices ELSE {}
PacedHangUps == Len(chosen) % 4 = 0
PacedOrders(i) == 3 * i < Len(chosen)
LikelyNodes == IF Serving = {} THEN {} ELSE Serving \cup {1 + (Len(chosen) % Replicas)}
RecentTickets == LET count == Len(StoreAt(chosen, Len(chosen)).used) IN {t \in count - 2..count + 1 : t >= 0}

(* Any first value, any command, and that command again if it has an id. *)
CommandMenu(c, i) == <<{"begin"}, {"any", "any once"}, {"retry"}>>[i]

(* Following a plot. *)
PlottedMenu(c, i) == IF i <= Len(script[c]) THEN {script[c][i]} ELSE {}
AllAsked == \A c \in ClientIds : issued[c] = Len(script[c])
PlottedTargets == {Head(plot).asked}
Calm ==
    /\ Silent /\ beatTimer = 0 /\ (Head(plot).fails = {} \/ FaultsSoFar > faultsBefore)
    /\ \A n \in Node : UnflushedSteps(n) = 0 /\ clients[n].requests = {}
PlottedFaults(n) == n \in Head(plot).fails /\ FaultsSoFar = faultsBefore
PlottedCandidates == \A n \in Node : role[n] = "hopeful" => n \in Head(plot).runs

(* The work that a node does without waiting for a message, a timer or a flush. *)
Prompt == {"start", "Answer", "AnswerLater", "Apply", "Commit", "Take", "Replicate", "Probe", "Forget", "CatchUp",
           "Admit", "Lead", "Open", "Stand", "DropRead", "Close", "Obey", "Collect", "Broken"}
Tidy == Prompt \cup {"Compact"}
(* Messages are delivered at once too, so that five nodes stay within reach. *)
Lockstep == (Prompt \cup {"Listen", "Receive", "scene"}) \ {"Admit"}

(********************************** Goals ************************************)

Crashed == FaultsSoFar > 0
Rejoined == \E n \in Node : sure[n] /\ boots[n].state = "unknown"
Rebuilt == \E n \in Node : sure[n] /\ boots[n].state = "blank" /\ LogBase(log[n]) > 0
(* A step that completes a snapshot of several pieces. *)
Installed == \E n \in Node : cursor[n].i > 0 /\ applied'[n] > applied[n]
IdForgotten == \E n \in Node : LogBase(ids[n]) > 0
Placed == \E n \in Serving : placed[n]
LeaderChanged == \E a, b \in answered : a.node # b.node
AnsweredAcrossFailover == \E a, b \in answered : a.client # b.client /\ a.node # b.node /\ a.faults = 0 /\ b.faults > 0
=============================================================================
