----------------------------- MODULE Sequential -----------------------------
(* Only for the model: the design's machine, run by one server.              *)
EXTENDS Alarms

IsReserved(op) == op \in {"ticket", "scan", "state", "backup", "backupHold", "backupRelease", "restore", "join", "refused"} \/ SubSeq(op, 1, 1) = "_"

(* What a group may lack. *)
Arrears == {{NewCommands[i] : i \in known + 1..Len(NewCommands)} : known \in 0..Len(NewCommands)}

RECURSIVE After(_, _)
After(s, effects) ==
    IF effects = <<>> THEN s
    ELSE IF Head(effects).space = "mail" THEN After(WithTransit(s, Append(Transit(s), Pack(<<Head(effects).key, Head(effects).value>>))), Tail(effects))
    ELSE IF Head(effects).space = "replies" THEN After(s, Tail(effects))
    ELSE LET e == Head(effects)
             endsExpiry == e.space = "strings" /\ (e.kind = "drop" \/ HasLapsed(s, e.key))
             before == IF endsExpiry THEN [s EXCEPT !.rows = Remove(@, ExpiryPlace(e.key))] ELSE s
         IN After([before EXCEPT ![e.space] = IF e.kind = "put" THEN (e.key :> e.value) @@ @ ELSE Remove(@, e.key)], Tail(effects))

(* A node does not know which slot a message came from, so only Laws.tla and Histories.tla tell them apart. *)
KnowsSenders == FALSE
SlotOf(c) == PackInt(ClusterSlot(c.key))
SenderOf(c) == IF KnowsSenders THEN SlotOf(c) ELSE ""
From(c, effects) == [i \in DOMAIN effects |-> IF effects[i].space = "mail" THEN [effects[i] EXCEPT !.key = SenderOf(c)] ELSE effects[i]]

WithoutLapsed(s, keys) ==
    LET lapsed == {k \in keys : HasLapsed(s, k)}
    IN IF lapsed = {} THEN s ELSE [s EXCEPT !.strings = RemoveAll(@, lapsed), !.rows = RemoveAll(@, {ExpiryPlace(k) : k \in lapsed})]
Swept(s) == IF s.rows = <<>> THEN s ELSE WithoutLapsed(s, DOMAIN s.strings)

Performed(s, c) ==
    IF IsRead(c) THEN [state |-> s, reply |-> Queried(s, c)]
    ELSE IF Strays(c) THEN [state |-> s, reply |-> CrossSlot]
    ELSE LET before == WithoutLapsed(s, Keys(c))
             did == Stepped(before, c)
         IN [state |-> After(before, From(c, did.effects)), reply |-> did.reply]

(* A leader knows only the locks of its own group. *)
Waits(s, c) == LockingOps # {} /\ c.op \notin LockingOps /\ \E key \in AwaitedKeys(c) : ClusterSlot(key) = ClusterSlot(c.key) /\ IsLocked(s, key)

AfterAlarm(s, place) == LET before == WithoutLapsed(s, Keys(AlarmCommand(place)))
                        IN After(before, From(AlarmCommand(place), Rung(before, place, 0)))

(* The places of the messages that are first on their way from one slot to another. *)
Deliverable(s) ==
    LET items == Transit(s)
        ways == [i \in DOMAIN items |-> <<Unpack(items[i])[1], ClusterSlot(Unpack(Unpack(items[i])[2])[2])>>]
    IN {i \in DOMAIN items : \A j \in 1..i - 1 : ways[j] # ways[i]}

(* The i-th message that is under way runs. *)
WithoutMessage(s, i) == WithTransit(s, SubSeq(Transit(s), 1, i - 1) \o SubSeq(Transit(s), i + 1, Len(Transit(s))))
Delivered(s, i) == Performed(WithoutMessage(s, i), UnderWay(s)[i])

(* A node's state, with the messages that its group has yet to deliver in place of the rows of Parcels.tla. *)
AsOneServer(s) ==
    LET RECURSIVE Unrun(_, _)
        Unrun(g, n) ==
            LET parcel == s.rows[OutPlace(g, n)]
            IN CASE g = Office(s.rows).reach  -> <<>>
                 [] n > Route(s.rows, g).last -> Unrun(g + 1, Route(s.rows, g + 1).trimmed + 1)
                 [] OTHER -> (IF g # OwnGroup \/ IsFresh(s.rows, g, parcel) THEN MessagesIn(parcel) ELSE <<>>) \o Unrun(g, n + 1)
        messages == Unrun(0, Route(s.rows, 0).trimmed + 1)
    IN IF OfficePlace \notin DOMAIN s.rows THEN s
       ELSE WithTransit([s EXCEPT !.rows = RemoveAll(@, {p \in DOMAIN @ : TableOf(p) \in MailTables})],
                        [i \in DOMAIN messages |-> Pack(<<"", messages[i]>>)])

(* Time goes on, as far as it can with at most so many alarms. *)
RECURSIVE Elapsed(_, _, _)
Elapsed(s, time, most) ==
    LET alarms == AgendaOf(AlarmTable, s.rows, DOMAIN s.rows)
        At(t) == [s EXCEPT !.now = IF t > @ THEN t ELSE @]
        next == At(Soonest(alarms)[1])
    IN IF ~IsOverdue(alarms, time) THEN At(time)
       ELSE IF most = 0 THEN next ELSE Elapsed(AfterAlarm(next, Soonest(alarms)[2]), time, most - 1)
=============================================================================
