------------------------------- MODULE Timing -------------------------------
(* Only for the model: its clocks, and what must be true of time.            *)
EXTENDS Judging

VARIABLES walls, calendar, chosen, log, applied, table, rows, now, expiring, ringing, parked, polls, polledAt, readings, serving, plot, restore

RightClocks(n) == {calendar.today}
FirstClockIsWild(n) == IF n = 1 THEN {0, calendar.today, MaxClock} ELSE {calendar.today}
WildClocks(n) == {t \in {calendar.today - 2, calendar.today, calendar.today + 3} : t >= 0}
TourClocks(n) == {Head(plot).times[n]}
FewPolls == \A n \in Node : polls[n] <= 2
PacedDays == Len(chosen) \div 2

ExpiryMenu(c, i) == <<{"lease b", "remind b", "time"}, {"lease", "remind"}, {"get", "grab", "set", "del", "link", "scan", "time"}>>[i]
LoadMenu(c, i) == <<{"claim"}, {"deadline load"}, {"late load"}, {"timed finish", "untimed finish"}, {"get", "grab"}>>[i]
CarryMenu(c, i) == <<{"claim"}, {"distant load"}, {"timed finish"}, {"state"}>>[i]
LeaseMenu(c, i) == <<{"lease"}, {"get"}>>[i]
Brisk == {"start", "Stand", "Lead", "Open", "Replicate", "Commit", "Probe", "Collect", "Close", "EndPoll"}

(* No minority of clocks takes the group more than ClockSlack ahead. *)
TimeIsVouched ==
    \A n \in Node : \A i \in LogBase(log[n]) + 1..LogLast(log[n]) :
        LET c == LogAt(log[n], i).cmd
        IN c.op = "_time" => Cardinality({p \in Node : walls[p] >= c.ticket - ClockSlack}) >= Majority

AgendasFollowTheRows ==
    \A n \in Node : /\ expiring[n] = AgendaOf(ExpiryTable, rows[n], DOMAIN rows[n])
                    /\ ringing[n] = AgendaOf(AlarmTable, rows[n], DOMAIN rows[n])

(* No request, letter or message of a restore sees a time from before it came, or an alarm that was due by then. *)
StepsAreDated ==
    InMixedModel \/ \A n \in {p \in Node : applied[p] > 1} :
        LET commands == CommandsOf(chosen[applied[n]].entry)
            steps == {commands[i].key : i \in {j \in DOMAIN commands : commands[j].op = "restore"}}
            first == commands[1]
        IN /\ first.op = "_letter" => chosen[applied[n] - 1].entry.cmd.op = "_time"
           /\ "messages" \in steps => first.op = "_time" /\ (restore[n].loaded > 0 /\ expiring[n] # {} => now[n] >= first.ticket)
           /\ (first.op = "_time" /\ first.key # "alone" /\ steps = {} /\ ~restore[n].loading) => now[n] >= first.ticket

(* The library's own machine sets none in the past, so each rings at its own time, also after a restore. *)
NoAlarmIsPassed == InMixedModel \/ \A n \in {p \in Node : applied[p] > 0} : ~IsOverdue(ringing[n], now[n])

(* With right clocks. *)
ReadingsAreFresh == \A n \in Node : \A p \in DOMAIN readings[n] : readings[n][p] \in polledAt[n]..calendar.today

(* A write may look at the strings that it names without asking whether they have expired. *)
WritesSweepTheirKeys ==
    \A n \in {p \in Node : applied[p] > 0} :
        LET commands == CommandsOf(chosen[applied[n]].entry)
        IN \A i \in DOMAIN commands : ~HasLapsed(MachineState(table[n], rows[n], now[n]), commands[i].key)

(* Goals. *)
Lingered == \E n \in Node : IsOverdue(expiring[n], now[n])
Backlogged == \E n \in Node : parked[n] # <<>> /\ AreMoreOverdue(ringing[n], calendar.today, MostRung)
ParkedAndDeposed == \E n \in Node : parked[n] # <<>> /\ ~serving[n]
InstalledDeadlines == \E n \in Node : applied[n] < 0 /\ applied'[n] > 0 /\ expiring'[n] # {} /\ ringing'[n] # {} /\ now'[n] > 0
=============================================================================
