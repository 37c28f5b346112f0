------------------------------- MODULE Losses -------------------------------
(* Only for the model: one transfer between two groups, either of which      *)
(* `trust` may take back to an earlier state. The client repeats it if it    *)
(* has an id. Exchange.tla shows which messages are then lost, or run again. *)
EXTENDS Specification, Sequential

CONSTANTS MostRequests, MostReminders, MostTrusts

VARIABLES groups,  \* for each account, its group's state and outbox
          past,    \* a group's earlier state, what is left of its outbox, and what it has run since
          order, asks, reminders, trusts,
          open,    \* the transfer has been open since the last trust,
          asked    \* and the payer's alarm has rung since it began, and since that trust

vars == <<groups, past, order, asks, reminders, trusts, open, asked>>
Other(k) == IF k = "a" THEN "b" ELSE "a"
IsOpen(all) == IsLocked(all["a"].state, "a")

(* Only the id that lasts 600 s outlasts the first reminder. *)
Orders == {Design!Cmd("transfer", <<"a", id[1], id[2], "b", "1">>) : id \in {<<"", "0">>, <<"x", "1">>, <<"x", "600">>}}
Opening(k, value) == [state |-> MachineState(k :> value, <<>>, 1), outbox |-> <<>>]

Init == /\ \E payee \in {"0", "text"} : groups = [a |-> Opening("a", "2"), b |-> Opening("b", payee)]
        /\ order \in Orders /\ past = <<>> /\ asks = 0 /\ reminders = 0 /\ trusts = 0 /\ open = FALSE /\ asked = FALSE

Became(group, s) == [state |-> WithTransit(s, <<>>), outbox |-> group.outbox \o UnderWay(s)]
Ran(group, c) == Became(group, Performed(group.state, c).state)

(* An id that has ended is a new transfer's. *)
Request ==
    /\ asks < MostRequests /\ (asks = 0 \/ order.args[2] = "600") /\ asks' = asks + 1
    /\ groups' = [groups EXCEPT !["a"] = Ran(@, order)]
    /\ open' = (open \/ IsOpen(groups')) /\ asked' = (asked /\ IsOpen(groups)) /\ UNCHANGED <<past, reminders, trusts>>

Deliver(k) ==
    LET m == Head(groups[k].outbox)
    IN /\ groups[k].outbox # <<>> /\ UNCHANGED <<asks, reminders, trusts, open, asked>>
       /\ groups' = [groups EXCEPT ![k].outbox = Tail(@), ![Other(k)] = Ran(@, m)]
       /\ past' = CASE past = <<>>   -> past
                    [] past.of # k   -> [past EXCEPT !.ran = Append(@, m)]
                    [] OTHER         -> [past EXCEPT !.outbox = IF @ = <<>> THEN @ ELSE Tail(@)]

Reminders(s) == {alarm \in AgendaOf(AlarmTable, s.rows, DOMAIN s.rows) : Design!IsReminder(s, AlarmCommand(alarm[2]))}

Remind == \E alarm \in Reminders(groups["a"].state) :
    /\ reminders < MostReminders /\ reminders' = reminders + 1 /\ asked' = TRUE /\ UNCHANGED <<past, asks, trusts, open>>
    /\ groups' = [k \in DOMAIN groups |-> Became(groups[k], Elapsed(groups[k].state, alarm[1] + 1, 9))]

Copy(k) == /\ past = <<>> /\ trusts < MostTrusts /\ UNCHANGED <<groups, asks, reminders, trusts, open, asked>>
           /\ past' = [of |-> k, state |-> groups[k].state, outbox |-> groups[k].outbox, ran |-> <<>>]

(* The other group sends again what it has not trimmed. *)
Trust == past # <<>> /\ \E trimmed \in 0..Len(past.ran) :
    LET k == past.of
        reborn == After(past.state, Reborn(past.state.rows, FromInt(trusts + 1)))
    IN /\ groups' = [groups EXCEPT ![k] = [state |-> [reborn EXCEPT !.now = groups[k].state.now], outbox |-> past.outbox],
                                   ![Other(k)].outbox = SubSeq(past.ran, trimmed + 1, Len(past.ran)) \o @]
       /\ past' = <<>> /\ trusts' = trusts + 1 /\ open' = IsOpen(groups') /\ asked' = FALSE /\ UNCHANGED <<asks, reminders>>

(* A backup has all but the groups' incarnations. *)
Restore == /\ trusts = MostTrusts /\ UNCHANGED <<past, asks, reminders, trusts, open, asked>>
           /\ groups' = [k \in DOMAIN groups |-> [groups[k] EXCEPT !.state.rows = Remove(@, OfficePlace)]]

(* The settle of a transfer that was begun below FixLevel, and then forgotten. *)
Stray ==
    LET old(group) == [group EXCEPT !.state.lacks = {"_fixes"}]
        settle == Head(Ran(old(Opening("b", "0")), Head(Ran(old(Opening("a", "2")), order).outbox)).outbox)
    IN groups' = [groups EXCEPT !["a"] = Ran(@, settle)] /\ UNCHANGED <<past, asks, reminders, trusts, open, asked>>

Next == UNCHANGED order /\ (Request \/ Remind \/ Trust \/ Restore \/ Stray \/ \E k \in DOMAIN groups : Deliver(k) \/ Copy(k))
Spec == Init /\ [][Next]_vars

IsQuiet == \A k \in DOMAIN groups : groups[k].outbox = <<>>
Debited == groups["a"].state.strings["a"] # "2"
Credited == groups["b"].state.strings["b"] = "1"

(* Whether a group has a row of this kind of Receipts.tla. *)
HasRecord(k, side) ==
    LET rows == groups[k].state.rows IN \E p \in DOMAIN rows : TableOf(p) = IdTable /\ UnpackInt(Unpack(rows[p])[4]) = side

PaidAtMostOnce == groups["a"].state.strings["a"] \in {"2", "1"} /\ groups["b"].state.strings["b"] \in {"0", "1", "text"}

NoPayerStaysLocked == IsOpen(groups) => Reminders(groups["a"].state) # {} /\ ~(IsQuiet /\ asked)

OpenTransfersEndWhole == (IsQuiet /\ open /\ ~IsOpen(groups)) => Debited = Credited \/ (Debited /\ HasRecord("a", 3) /\ order.args[2] # "600")

HalvesAreListed == (order.args[2] = "600" /\ ~IsOpen(groups)) => Debited = HasRecord("a", 2) /\ Credited = HasRecord("b", 1)
=============================================================================
