-------------------------------- MODULE Trial -------------------------------
(* Only for the model: the design's machine alone, with the real slots of    *)
(* keys. `build` gives it requests of each declared command, and looks for   *)
(* one on which it fails, or reads a string that another group may have.     *)
EXTENDS Sequential

CONSTANT Declared
VARIABLE state

(* The requests' keys have hash tags. One that is put in braces stands for a key without a tag, which would keep its slot. *)
IsForeign(k, key) == ClusterSlot(k) # ClusterSlot(key) /\ ClusterSlot(k) # ClusterSlot("{" \o key \o "}")

(* s.strings is a plain function, which a command may hand to any operator. An entry with this key marks it, and holds the command's. *)
Watched == "a key of another slot"

(* `build` asks this at each `k \in DOMAIN f` where f has that entry, and fails there with any text. *)
LookupFailure(f, k) ==
    IF k \notin DOMAIN f /\ IsForeign(k, f[Watched])
    THEN "the command reads the string '" \o k \o "', of another slot than its first key's; pass that in an argument, and declare it as a key"
    ELSE ""

(* A request without a key is about the whole group. *)
Watching(s, c) == IF c.key = "" /\ c.op \notin MessageOps THEN s ELSE [s EXCEPT !.strings = (Watched :> c.key) @@ @]
Unwatched(s) == [s EXCEPT !.strings = Remove(@, Watched)]

Tried(s, c) == LET ran == Performed(Watching(s, c), c) IN [ran EXCEPT !.state = Unwatched(@)]

(* The next few messages, or else alarms, run without a failure. *)
RECURSIVE Drains(_, _)
Drains(s, most) ==
    LET alarms == AgendaOf(AlarmTable, s.rows, DOMAIN s.rows)
        place == Soonest(alarms)[2]
        due == [s EXCEPT !.now = IF Soonest(alarms)[1] > @ THEN Soonest(alarms)[1] ELSE @]
    IN CASE Transit(s) # <<>> /\ most > 0 -> Drains(Tried(WithoutMessage(s, 1), UnderWay(s)[1]).state, most - 1)
         [] alarms # {} /\ most > 0       -> Drains(Unwatched(AfterAlarm(Watching(due, AlarmCommand(place)), place)), most - 1)
         [] OTHER                         -> TRUE

Empty == MachineState(<<>>, <<>>, 10000)

(* A domain has other uses than that test. So a first request must do the same when its words name strings in other slots. *)
IgnoresOtherSlots(c) ==
    LET foreign == {k \in Keys(c) \cup {"one more key"} : IsForeign(k, c.key)}
        Among(keys) == LET ran == Performed([state EXCEPT !.strings = [k \in keys |-> "1"]], c)
                       IN [ran EXCEPT !.state.strings = RemoveAll(@, keys)]
    IN Assert(c.key = "" \/ Cardinality({Among(keys) : keys \in {{}, foreign}}) = 1,
              "the command depends on strings of other slots than its first key's; read only arguments that are declared as keys")

MayRun(c) == ~IsReserved(c.op) /\ (LockingOps = {} \/ c.op \in LockingOps \/ \A key \in Keys(c) : ~IsLocked(state, key))

Init == state = Empty
Next ==
    /\ Drains(state, 4)
    /\ \E c \in Declared : MayRun(c) /\ state' = Tried(state, c).state /\ (state = Empty => IgnoresOtherSlots(c))
=============================================================================
