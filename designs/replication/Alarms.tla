------------------------------- MODULE Alarms -------------------------------
(* Deadlines in the order of their times. An agenda is an index of one kind  *)
(* of them: a set of <<time, place>>.                                        *)
EXTENDS Machine

(* instep.toml sets these. *)
MostSwept == 1  \* expired strings that an entry removes as time passes
MostRung == 1   \* alarms that it rings, unless a request must see more rung
ClockSlack == 0 \* milliseconds by which its time may be ahead of a majority's clocks

AgendaOf(name, rows, places) == {<<TimeAt(rows, p), p>> : p \in {q \in places : TableOf(q) = name /\ q \in DOMAIN rows}}

(* CHOOSE takes the first member in the order of values. *)
Soonest(agenda) == CHOOSE item \in agenda : TRUE
IsOverdue(agenda, time) == agenda # {} /\ Soonest(agenda)[1] < time

RECURSIVE AreMoreOverdue(_, _, _)
AreMoreOverdue(agenda, time, n) ==
    IF ~IsOverdue(agenda, time) THEN FALSE ELSE IF n = 0 THEN TRUE ELSE AreMoreOverdue(agenda \ {Soonest(agenda)}, time, n - 1)

(* A leader makes requests and letters wait while many alarms are due, or one so old that it may set many more that are. *)
IsBacklogged(agenda, time) == IsOverdue(agenda, time - ClockSlack) \/ AreMoreOverdue(agenda, time, MostRung)

(* The group's time passes no alarm that has not rung. *)
UpToAlarm(agenda, time) == IF IsOverdue(agenda, time) THEN Soonest(agenda)[1] ELSE time

(* A leader cannot see the alarms of the entries that it has yet to apply. *)
MostToRing(agenda, time, isAlone) ==
    IF isAlone \/ ~AreMoreOverdue(agenda, time, MostRung) THEN MostRung ELSE Cardinality({item \in agenda : item[1] < time})

(* An alarm of an op that the design no longer has fails. Release 0.5.0 runs it as an op that it never had. *)
AlarmCommand(place) ==
    LET parts == Unpack(place)
    IN [op |-> IF parts[3] \in AlarmOps THEN CHOOSE op \in AlarmOps : op = parts[3] ELSE "_alarm",
        key |-> parts[2], args |-> SubSeq(parts, 4, Len(parts)), id |-> "", ticket |-> 0]

(* The ticket says by how many milliseconds an alarm is late. It may answer with an error of its own, if it finds nothing to do. *)
Rung(s, place, late) ==
    LET c == [AlarmCommand(place) EXCEPT !.ticket = late]
        did == IF c.op = "_alarm" /\ Since(s, "_fixes") THEN Does(Failed, <<>>) ELSE Stepped(s, c)
    IN <<Dropping("rows", place)>> \o WithFailure(s, place, did, did.reply \in {Failed, CrossSlot, TooLarge, StringTooLong})
=============================================================================
