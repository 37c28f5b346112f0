-------------------------------- MODULE Trial -------------------------------
(* Only for the model: the design's machine alone, with the real slots of    *)
(* keys. `build` gives it requests of each declared command, and looks for   *)
(* one on which it fails, or reads a string that another group may have.     *)
EXTENDS Sequential

CONSTANT Declared
VARIABLE state

(* `build` puts each declared request here, as [request, name, groups], with its command's name and that setting. *)
Forms == {}

(* The requests' keys have hash tags. One that is put in braces stands for a key without a tag, which would keep its slot. *)
IsForeign(k, key) == ClusterSlot(k) # ClusterSlot(key) /\ ClusterSlot(k) # ClusterSlot("{" \o key \o "}")

(* These take the places of GuardedBy and MayBeAbsent in Machine.tla. *)
WatchedFor(s, c) == [home |-> s.home, key |-> c.key]
IsOwn(guard, k) == guard.home = Anywhere \/ ~IsForeign(k, guard.key)

Succeeds(c, reply) == Assert(reply # CrossSlot, "the message or alarm '" \o c.op \o "' writes a key of another slot than its own, so a node would drop it")

(* The next few messages, or else alarms, run without a failure. *)
RECURSIVE Drains(_, _)
Drains(s, most) ==
    LET alarms == AgendaOf(AlarmTable, s.rows, DOMAIN s.rows)
        place == Soonest(alarms)[2]
        due == [s EXCEPT !.now = IF Soonest(alarms)[1] > @ THEN Soonest(alarms)[1] ELSE @]
        arrived == Performed(WithoutMessage(s, 1), UnderWay(s)[1])
        alarm == AlarmCommand(place)
    IN CASE Transit(s) # <<>> /\ most > 0 -> Succeeds(UnderWay(s)[1], arrived.reply) /\ Drains(arrived.state, most - 1)
         [] alarms # {} /\ most > 0       -> Succeeds(alarm, Performed(due, alarm).reply) /\ Drains(AfterAlarm(due, place), most - 1)
         [] OTHER                         -> TRUE

Empty == MachineState(<<>>, <<>>, 10000)

(* A domain has other uses than that test. So a first request must do the same when its words name strings in other slots. *)
IgnoresOtherSlots(c) ==
    LET foreign == {k \in Keys(c) \cup {"one more key"} : IsForeign(k, c.key)}
        Among(keys) == LET ran == Performed([state EXCEPT !.strings = [k \in keys |-> "1"]], c)
                       IN [ran EXCEPT !.state.strings = RemoveAll(@, keys)]
    IN Assert(c.key = "" \/ Cardinality({Among(keys) : keys \in {{}, foreign}}) = 1,
              "the command depends on strings of other slots than its first key's; read only arguments that are declared as keys")

(* The library runs these itself, and the machine never sees them. *)
Borrowed == {<<"TICKET", "ticket">>, <<"SCAN", "scan">>, <<"SESSION.OPEN", "_session">>, <<"SESSION.SETTLE", "_settle">>}
OpsAreFree ==
    \A form \in Forms : Assert(IsReserved(form.request.op) => <<form.name, form.request.op>> \in Borrowed,
                               "the library keeps the op '" \o form.request.op \o "' for itself; give the command another")

(* With neither a key nor `groups`, a read goes to one group alone, whatever it asks about. *)
Lonely == {form.request : form \in {f \in Forms : f.groups = "" /\ f.request.key = "" /\ IsRead(f.request)}}
KeepsToOneGroup(c) == c \in Lonely => QueryOn(AtHome(state, ClusterSlot("")), c).kind # ""

(* The library takes these words for keys, and would answer CROSSSLOT to most clients. *)
DeclaresItsKeys(c) == Assert(~Strays(c), "each word of DeleteOp, and each other word of SetAllOp, must be declared as a key")

(* A row's slot is that of its key's first part. With the command's key in a later part, nearly every client would get CROSSSLOT. *)
LeadsWithItsKey(c) ==
    LET effects == StepOn(AtHome(WithoutLapsed(state, Keys(c)), ClusterSlot(c.key)), c).effects
        IsMisfiled(e) == e.space = "rows" /\ IsForeign(Owner(e.key), c.key) /\ \E i \in 3..Len(Unpack(e.key)) : Unpack(e.key)[i] = c.key
    IN Assert(IsRead(c) \/ \A i \in DOMAIN effects : ~IsMisfiled(effects[i]),
              "a row belongs to the slot of its key's first part, which for a record is the first field in the alphabet; put the command's key there")

MayRun(c) == ~IsReserved(c.op) /\ DeclaresItsKeys(c) /\ ~Waits(state, c)

Init == state = Empty /\ OpsAreFree
Next ==
    /\ Drains(state, 4)
    /\ \E c \in Declared : MayRun(c) /\ KeepsToOneGroup(c) /\ (state = Empty => IgnoresOtherSlots(c))
                           /\ LET ran == Performed(state, c) IN state' = ran.state /\ (ran.reply = CrossSlot => LeadsWithItsKey(c))
=============================================================================
