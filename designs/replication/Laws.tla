-------------------------------- MODULE Laws --------------------------------
(* Only for the model: the design's machine alone. One server runs its       *)
(* examples in every order. That checks its invariants, and all that the     *)
(* library takes for granted about it. If the machine sends messages, each   *)
(* slot is a group of its own, and those between two slots come in order.    *)
EXTENDS Workload, Sequential

VARIABLES
    state,
    last, broken,   \* the last command with its reply, and the names of the laws that it broke
    promised,       \* each token that a client waits for, with the slot of its command
    due,            \* while alarms ring, the time that is being reached, and otherwise 0
    steps,          \* how many examples have run
    mayWait,        \* no time has passed since the last of them
    chores          \* how many messages and alarms have run

Untrue(claims) == {name \in DOMAIN claims : ~claims[name]}

SweptOutcome(ran) == [ran EXCEPT !.state = Swept(@)]
Expiries(s) == {p \in DOMAIN s.rows : TableOf(p) = ExpiryTable}
AlarmsOf(s) == AgendaOf(AlarmTable, s.rows, DOMAIN s.rows)
AllDeadlines(s) == AgendaOf(ExpiryTable, s.rows, DOMAIN s.rows) \cup AlarmsOf(s)

(* Sixty years, and no round number of any unit. Expiries are put off by as much, so that none passes. *)
Ages == 1903456789123
PutOff(s) ==
    LET Later(p) == IF TableOf(p) = ExpiryTable /\ AddFits(TimeAt(s.rows, p), Ages) THEN PackInt(TimeAt(s.rows, p) + Ages) ELSE s.rows[p]
    IN [s EXCEPT !.rows = [p \in DOMAIN @ |-> Later(p)]]
IsTimeless(s, c) ==
    LET At(from, time) == [Performed([from EXCEPT !.now = time], c) EXCEPT !.state.now = 0]
        ran == At(s, s.now)
    IN /\ ran = At(s, 0) /\ AllDeadlines(ran.state) \subseteq AllDeadlines(s)
       /\ At(PutOff(s), s.now + Ages) = IF Expiries(s) = {} THEN ran ELSE At(PutOff(s), s.now)

(* Three times may happen to give one result. So a request that meets no expiry must also run with a time that is no number. *)
IgnoresTheTime(s, c) == Expiries(s) # {} \/ Performed([s EXCEPT !.now = "s.now, which only the ops in TimedOps may use"], c).reply.kind # ""

LocksOf(s) == LocksAmong(DOMAIN s.rows)

(* An example does not say which of its words are keys, so all count as one slot's, and a node tells a client if they are not. *)
(* But nobody hears of a message or an alarm that fails, so those have real slots. The checker adds this test to MayRead's.   *)
Strictly(s) == [s EXCEPT !.lacks = @ \cup {"_other slots"}]
MayAlsoRead(s, key) ==
    Assert("_other slots" \notin s.lacks \/ ClusterSlot(key) = s.home,
           "a message or an alarm reads a key of another slot than its own; if clients must give both in one slot, give the examples' a hash tag")

EffectsOf(s, c) == IF IsRead(c) \/ Strays(c) THEN {} ELSE LET all == Stepped(WithoutLapsed(s, Keys(c)), c).effects IN {all[i] : i \in DOMAIN all}
Resolutions(s, c) == IF promised = {} THEN {} ELSE {e \in EffectsOf(s, c) : e.space = "replies"}
Promises(c, ran) == IF IsPending(ran.reply) THEN {<<ran.reply.items[1][1], ClusterSlot(c.key)>>} ELSE {}

Begins(reply, codes) == reply.kind = "error" /\ \E code \in codes : Len(reply.text) >= Len(code) - 1 /\ SubSeq(reply.text \o " ", 1, Len(code)) = code
Redirects(reply) == Begins(reply, {"MOVED ", "ASK ", "REDIRECT "})
AsksForRetry(reply) ==
    Redirects(reply) \/ Begins(reply, {"TRYAGAIN ", "CLUSTERDOWN ", "LOADING ", "READONLY ", "MASTERDOWN ", "NOREPLICAS ", "ERR max number of clients "})

(* For requests, messages and alarms alike. *)
CommonLaws(s, c, ran) == [
    MessageOpsAreListed |-> \A i \in DOMAIN UnderWay(ran.state) : UnderWay(ran.state)[i].op \in MessageOps,
    AlarmOpsAreListed |-> \A p \in DOMAIN ran.state.rows : TableOf(p) = AlarmTable => Unpack(p)[3] \in AlarmOps,
    OnlyStringsExpire |-> \A p \in Expiries(ran.state) : Owner(p) \in DOMAIN ran.state.strings,
    \* Only the leader of its group knows who waits for a token.
    TokensKeepToOneSlot |-> \A p \in promised : p[2] = ClusterSlot(c.key) \/ p[1] \notin {e.key : e \in Resolutions(s, c)} \cup {q[1] : q \in Promises(c, ran)},
    ResolvedRepliesAskForNoRetry |-> \A e \in Resolutions(s, c) : ~AsksForRetry(ResolvedTo(e)),
    \* A read without a key may count them.
    ExpiredStringsAreUnseen |-> (IsRead(c) /\ c.key = "") \/ s = Swept(s) \/ SweptOutcome(ran) = SweptOutcome(Performed(Swept(s), c))]

StaysInItsSlot(s, c) ==
    \A e \in EffectsOf(Strictly(s), c) : e.space \in {"strings", "rows"} /\ ~DropsAnId(e) =>
        ClusterSlot(IF e.space = "rows" THEN Owner(e.key) ELSE e.key) = ClusterSlot(c.key)

(* Nobody gets a message's reply. A clock is read for each request that has waited for its key. *)
ArrivalLaws(s, c, ran) == [
    MessagesDoNotFail |-> ran.reply.kind # "error" /\ ~IsRead(c),
    MessagesStayInTheirSlot |-> StaysInItsSlot(s, c),
    TimedOpsAreListed |-> c.op \in TimedOps \/ IsLocked(s, c.key) \/ IsTimeless(Swept(s), c),
    MessagesTakeNoLock |-> LocksOf(ran.state) \subseteq LocksOf(s)]

(* An alarm may find that it has nothing to do, and say so. *)
AlarmLaws(s, c, ran) == [
    AlarmsDoNotFail |-> ran.reply \notin {CrossSlot, TooLarge} /\ ~IsRead(c),
    AlarmsStayInTheirSlot |-> StaysInItsSlot(s, c),
    AlarmsTakeNoLock |-> LocksOf(ran.state) \subseteq LocksOf(s)]

RequestLaws(s, c, ran) == [
    NoClientForgesAMessage |-> c.op \notin MessageOps,
    LockingOpsAreListed |-> IF c.op \in LockingOps /\ (IsLocked(s, c.key) \/ ~EndsAtOnce(c))
                            THEN LocksOf(ran.state) \subseteq LocksOf(s) \cup {c.key}
                            ELSE LocksOf(ran.state) = LocksOf(s) /\ ~IsPending(ran.reply),
    OpsAreFree |-> ~IsReserved(c.op),
    \* Clients send a request again after these, so they are the library's to give.
    RepliesAreResults |-> IsResult(ran.reply) /\ ~IsOutOfMemory(ran.reply) /\ ~IsNotEnabled(ran.reply) /\ ~Redirects(ran.reply),
    WritesAskForNoRetry |-> AsksForRetry(ran.reply) => Swept(ran.state) = Swept(s),
    CommandsAreSpecified |-> IsRead(c) = OnlyReads(c) /\ SweptOutcome(Performed(Swept(s), c)) = Specified(Swept(s), c),
    TimedOpsAreListed |-> c.op \in TimedOps \/ (IsTimeless(Swept(s), c) /\ IgnoresTheTime(Swept(s), c)),
    GetOpGets |-> c.op = GetOp => IsRead(c) /\ ran.reply = LookupString(s, c.key),
    SetOpsSet |-> HasPairs(c) => /\ ~IsRead(c) /\ Len(c.args) % 2 = 1 /\ (c.op = SetOp => Len(c.args) = 1)
                                 /\ ran = [state |-> [s EXCEPT !.strings = WithPairs(@, <<c.key>> \o c.args),
                                                               !.rows = RemoveAll(@, {ExpiryPlace(k) : k \in Touched(c)})], reply |-> Ok],
    CountOpCounts |-> c.op = CountOp => IsRead(c) /\ c.key = "" /\ ran.reply = Number(Cardinality(DOMAIN Swept(s).strings)),
    FreeingOpsFree |-> c.op \in FreeingOps => /\ Size(ran.state.strings) <= Size(s.strings)
                                              /\ \A p \in DOMAIN ran.state.rows \ DOMAIN s.rows : TableOf(p) = ExpiryTable,
    IdsAreRecalled |-> c.op \in IdOps => SweptOutcome(Performed(s, Recalling(c))) =
                                             [state |-> Swept(s), reply |-> IF IsOutOfMemory(Performed(s, Recalling(c)).reply) THEN OutOfMemory ELSE ran.reply],
    DeleteOpDeletes |-> c.op = DeleteOp => \A space \in {"strings", "rows"} : DOMAIN ran.state[space] \subseteq DOMAIN s[space]]

FirstTime == 10000

Init ==
    /\ state = MachineState(<<>>, <<>>, FirstTime) /\ last = <<>> /\ broken = {} /\ promised = {}
    /\ due = 0 /\ steps = 0 /\ mayWait = FALSE /\ chores = 0

(* c runs in the state s, and is held to some laws. *)
Runs(s, c, Laws(_, _, _)) ==
    LET ran == Performed(s, c)
    IN /\ state' = ran.state /\ last' = [command |-> c, reply |-> ran.reply]
       /\ broken' = Untrue(CommonLaws(s, c, ran)) \cup Untrue(Laws(s, c, ran))
       /\ promised' = {p \in promised : \A e \in Resolutions(s, c) : e.key # p[1]} \cup Promises(c, ran)

Becomes(s, op, words, reply) == state' = s /\ last' = [command |-> Request(op, words), reply |-> reply] /\ broken' = {} /\ UNCHANGED <<promised, chores>>

(* With as many examples as the store has, the search is too long unless each delay and change of level counts as one. *)
IsCrowded == Cardinality(EveryRead \cup EveryWrite) > 100

(* One that changes nothing is not counted. *)
Example ==
    /\ steps < Design!Depth /\ UNCHANGED <<due, chores>>
    /\ \E c \in EveryRead \cup EveryWrite \cup (IF steps = 0 THEN EveryBeginning ELSE {}) : ~Waits(state, c) /\ Runs(state, c, RequestLaws)
    /\ IF state' = state THEN UNCHANGED <<steps, mayWait>> ELSE steps' = steps + 1 /\ mayWait' = (Design!Delays # {} /\ ~IsCrowded)

Arrival ==
    /\ \E i \in Deliverable(state) : Runs(WithoutMessage(state, i), UnderWay(state)[i], ArrivalLaws)
    /\ chores' = chores + 1 /\ UNCHANGED <<due, steps, mayWait>>

(* Time goes on towards `time`, as far as the next alarm. *)
Passes(time) ==
    IF IsOverdue(AlarmsOf(state), time)
    THEN LET alarm == Soonest(AlarmsOf(state))
         IN /\ Runs([state EXCEPT !.now = IF alarm[1] > @ THEN alarm[1] ELSE @, !.rows = Remove(@, alarm[2])], AlarmCommand(alarm[2]), AlarmLaws)
            /\ due' = time /\ chores' = chores + 1
    ELSE Becomes([state EXCEPT !.now = time], "after", <<ToString(time - state.now), "ms">>, Number(time)) /\ due' = 0

(* An example may come between two alarms of different times. *)
Ringing ==
    /\ \/ Passes(due)
       \/ IsOverdue(AlarmsOf(state), due) /\ ~IsOverdue(AlarmsOf(state), state.now + 1) /\ Passes(state.now + 1)
    /\ UNCHANGED <<steps, mayWait>>

Counted(isFree) == IF isFree THEN steps' = steps ELSE steps < Design!Depth /\ steps' = steps + 1

Delay == Counted(mayWait) /\ mayWait' = FALSE /\ \E delay \in Design!Delays : Passes(state.now + delay)

Enabling ==
    /\ Counted(~IsCrowded) /\ UNCHANGED <<due, mayWait>>
    /\ \E lacks \in Arrears \ {state.lacks} : Becomes([state EXCEPT !.lacks = lacks], "the", <<"group lacks", ToString(lacks)>>, Ok)

Next == IF due > 0 THEN Ringing ELSE Example \/ Arrival \/ Delay \/ Enabling
Spec == Init /\ [][Next]_<<state, last, broken, promised, due, steps, mayWait, chores>>

(* Messages and alarms may go on for ever. *)
FewMessagesAndAlarms == chores <= 20 * Design!Depth

LawsHold == broken = {}
InvariantsHold == Untrue(Design!Invariants(state)) = {}

(* The last command has no say in what follows. *)
Distinct == <<state, broken, promised, due, steps, mayWait>>

RECURSIVE Spaced(_)
Spaced(words) == IF Len(words) = 1 THEN words[1] ELSE words[1] \o " " \o Spaced(Tail(words))

Worded(r) == CASE r.kind = "int" -> ToString(r.n) [] r.items # <<>> -> ToString(r.items) [] r.text # "" -> r.text [] OTHER -> r.kind

Shown ==
    LET c == last.command
    IN [broken |-> broken \cup Untrue(Design!Invariants(state)),
        command |-> IF last = <<>> THEN "" ELSE Spaced(<<c.op, c.key>> \o c.args \o <<"->", Worded(last.reply)>>)] @@ Design!View(state)
=============================================================================
