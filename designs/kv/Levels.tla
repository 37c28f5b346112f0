------------------------------- MODULE Levels -------------------------------
(* Only for the model: what must be true of the levels of Upgrade.tla. *)
EXTENDS Workload

CONSTANT Node
VARIABLES pc, pulseLinks, chosen, log, applied, role, level, known

(* What the check of upgrades pretends. *)
WithDel == <<"del">> \o NewCommands
LastOnly == {Cardinality(Node)}

RECURSIVE LevelAt(_)
LevelAt(i) ==
    IF i = 0 THEN 0
    ELSE LET c == CommandsOf(chosen[i].entry)[1] IN IF c.op = "join" THEN LevelAfter(LevelAt(i - 1), c.ticket) ELSE LevelAt(i - 1)

IsWithin(entry, l) == \A i \in DOMAIN CommandsOf(entry) : ~IsDisabled(CommandsOf(entry)[i], l)

CommandsAreEnabledFirst == \A i \in DOMAIN chosen : IsWithin(chosen[i].entry, LevelAt(i - 1))

LevelsFollowTheLog == \A n \in Node : applied[n] >= 0 => level[n] = LevelAt(applied[n])

(* What a node has applied and still holds can be read by a design that knows no more than its level. *)
LogsNeedNoMore == \A n \in Node : \A i \in LogBase(log[n]) + 1..applied[n] : IsWithin(LogAt(log[n], i), level[n])

(* A node applies no entry behind the one that enabled what it does not know. *)
OldNodesStop == \A n \in Node : \A i \in LogBase(log[n]) + 1..applied[n] : LevelAt(i - 1) <= KnownTo(n)

(* A leader goes by what each replica has told it since it began to lead. *)
LevelsAreEarned ==
    [][\A n \in Node : role'[n] = "leader" =>
        /\ \A p \in Node \ {n} : known'[n][p] > 0 =>
            /\ role[n] = "leader"
            /\ \/ known'[n][p] = known[n][p]
               \/ \E lane \in DOMAIN pulseLinks[n] : \E i \in DOMAIN pulseLinks[n][lane] :
                    LET m == pulseLinks[n][lane][i] IN m.type = "report" /\ m.from = p /\ m.level = known'[n][p]
        /\ \A i \in LogLast(log[n]) + 1..LogLast(log'[n]) :
            LET c == CommandsOf(LogAt(log'[n], i))[1]
            IN (c.op = "join" /\ c.ticket > level[n]) => \A p \in Node : known'[n][p] >= c.ticket]_<<known, log, role>>

(* The goals: a node has stopped, and a level that was used has been given up. *)
Stopped == \E n \in Node : pc[n] = "outdated"
Reversed == \E n \in Node : applied[n] > 0 /\ level[n] < Level /\ \E i \in 1..applied[n] : ~IsWithin(chosen[i].entry, level[n])
=============================================================================
