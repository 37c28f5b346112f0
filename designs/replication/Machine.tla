------------------------------ MODULE Machine -------------------------------
(* The design's commands, together with the library's own. No other module   *)
(* of the nodes sees the design's, so their names cannot clash.              *)
EXTENDS Deadlines, Locks, Parcels, Sizes

Design == INSTANCE Commands

IsRead(c) == Design!IsRead(c)
Query(s, c) == Design!Query(s, c)
Step(s, c) == Design!Step(s, c)
NewCommands == Design!NewCommands
GetOp == Design!GetOp
SetOp == Design!SetOp
SetAllOp == Design!SetAllOp
DeleteOp == Design!DeleteOp
CountOp == Design!CountOp
FreeingOps == Design!FreeingOps
IdOps == Design!IdOps
Recalling(c) == Design!Recalling(c)
GrowingOps == Design!GrowingOps
OneKeyOps == Design!OneKeyOps
TimedOps == Design!TimedOps
AlarmOps == Design!AlarmOps
MessageOps == Design!MessageOps
LockingOps == Design!LockingOps
LaterOps == Design!LaterOps
AwaitedKeys(c) == Design!AwaitedKeys(c)
EndsAtOnce(c) == Design!EndsAtOnce(c)

RowBytes == 1000    \* the most that a row takes with its key. instep.toml sets it, to what a restore can load.
StringKeyBytes == 16384  \* and the most that a restore can load of a string
StringBytes == 1048576

Moved(node) == Reply("moved", node, "", <<>>)
Unknown     == Failure("ERR outcome unknown: the write may still take effect")
Interrupted == Failure("ERR read interrupted by a change of leader")
TooOld      == Failure("ERR ticket too old: this request may or may not have been applied")
NotIssued   == Failure("ERR ticket was not issued by this key's group")
IdReused    == Failure("ERR request id was already used with another command")
NotEnabled  == Failure("ERR command is not enabled: not every replica knows it")
Failed      == Failure("ERR the command was not run: its code in Commands.tla fails on this request")
TooLarge    == Failure("ERR the command was not run: it writes a row that is too large")
StringTooLong  == Failure("ERR the command was not run: it writes a string that is too long")
ClocksDisagree == Failure("ERR the command was not run: too few of the group's clocks agree on the time")
NotUnderOnce   == Failure("ERR the command was not run: ONCE cannot repeat the reply of one that may lock its key")
NotYetFixed    == Failure("ERR outcome unknown: the group was trusted with disks of an earlier release, and runs this only once all its nodes answer")
StillLocked == Failure("TRYAGAIN the key is in a transaction that has not ended")
CrossSlot   == Failure("CROSSSLOT the command writes a key in another slot than its first key's")

(* What waits among the reads in place of a write that is to get this error. *)
Refused(c, text) == [c EXCEPT !.op = "refused", !.args = <<text>>]

ItemBytes(reply) == Size(Pack([i \in 1..Len(reply.items) |-> Pack(reply.items[i])]))

(* What a retry must repeat. *)
Asked(c) == Fingerprint(<<c.op, c.key, c.args>>)

IsQuery(c) == IsRead(c) \/ c.op \in {"ticket", "scan", "state", "backup"}

(* No client sends "_sets". In an entry it stands for numbered SETs that follow each other, one for each pair of its words. *)
HasPairs(c) == c.op \in {SetOp, SetAllOp, "_sets"}
Span(c) == IF c.op = "_sets" THEN Words(c) \div 2 ELSE 1

(* The places of the keys among the words of such a command. What any other writes is known only once it has run. *)
KeyPlaces(c) == {2 * i - 1 : i \in 1..IF HasPairs(c) THEN Words(c) \div 2 ELSE 0}
Touched(c) == {Word(c, i) : i \in KeyPlaces(c)}

(* A write that depends on nothing, and leaves nothing behind that a later one of its kind on that key would not replace. *)
IsPlainSet(c) == c.op = SetOp /\ c.id = ""

(* These two are refused before they are in the log. *)
Strays(c) ==
    LET home == ClusterSlot(c.key)
    IN CASE c.op = SetAllOp -> \E i \in 1..Len(c.args) \div 2 : IsAway(c.args[2 * i], home)
         [] c.op = DeleteOp -> \E i \in 1..Len(c.args) : IsAway(c.args[i], home)
         [] OTHER           -> FALSE

(* An id is stored with its reply, which such a command may not have yet. *)
IsLockingOnce(c) == c.op \in LockingOps /\ c.id # "" /\ c.ticket >= 0

(* A leader that has room for a write, and has enabled it, puts it in the log. *)
IsAlwaysLogged(c) == ~IsQuery(c) /\ c.op \notin {SetAllOp, DeleteOp, "backupHold", "backupRelease"} /\ ~IsLockingOnce(c)

(* The key whose slot a row is in. *)
Owner(place) == Unpack(place)[2]

(* A client sends a redirected request again, so no command that has run may say "moved". *)
IsAnswer(r) == Assert(r.kind \in {"ok", "nil", "int", "bulk", "array", "list", "error"}, "a reply must be one of those in Requests.tla")

DropsAnId(e) == e.kind = "drop" /\ e.space = "rows" /\ TableOf(e.key) = IdTable

IsUnloadable(e) == (Size(e.value) > StringBytes \/ Size(e.key) > StringKeyBytes) /\ e.space = "strings" /\ e.kind = "put"

Permitted(did, home, boundsStrings) ==
    LET Any(Test(_)) == \E i \in 1..Len(did.effects) : Test(did.effects[i])
    IN IF Any(LAMBDA e : e.space \in {"strings", "rows"} /\ IsAway(IF e.space = "rows" THEN Owner(e.key) ELSE e.key, home) /\ ~DropsAnId(e)) THEN Does(CrossSlot, <<>>)
       ELSE IF Any(LAMBDA e : e.space # "strings" /\ Size(e.key) + Size(e.value) > RowBytes) THEN Does(TooLarge, <<>>)
       ELSE IF boundsStrings /\ Any(IsUnloadable) THEN Does(StringTooLong, <<>>)
       ELSE CASE IsAnswer(did.reply) -> did

AtHome(s, slot) == [strings |-> s.strings, rows |-> s.rows, now |-> s.now, lacks |-> s.lacks, home |-> slot]

(* The compiler adds two tests to a node's Step(s, c) and Query(s, c), and to all that they call. It gives each GuardedBy(s, c). *)
(* MayBeAbsent must hold of a key that is not found in DOMAIN s.strings, and MayCut where Encode meets surplus parts.           *)
GuardedBy(s, c) == [home |-> s.home, lacks |-> s.lacks]
MayBeAbsent(guard, key) == guard.home = Anywhere \/ ~IsAway(key, guard.home) \/ ~Since(guard, "_fixes")
MayCut(guard) == ~Since(guard, "_fixes")
ForeignString(key) == "the command reads the string '" \o key \o "', of another slot than its first key's; pass that in an argument, and declare it as a key"

(* These always read the state. So the compiler may compute it first, and call the design's operators, which it would else write out. *)
StepOn(s, c) == CASE s.home >= Anywhere -> Step(s, c)
QueryOn(s, c) == CASE s.home >= Anywhere -> Query(s, c)

(* A command only gives a value, so one that fails has changed nothing. *)
Stepped(s, c) == LET home == ClusterSlot(c.key) IN TryOr(Permitted(StepOn(AtHome(s, home), c), home, Since(s, "_fixes")), Does(Failed, <<>>))
Requested(s, c) == IF c.op \in MessageOps THEN Fails("ERR the command was not run: only a message may have its op") ELSE Stepped(s, c)

(* Nobody gets the reply of a message or an alarm. So one that fails is kept in a row of its slot, behind how often it has. *)
FailureTable == "_f"
FailuresAmong(places) == {p \in places : TableOf(p) = FailureTable}
WithFailure(s, packed, did, hasFailed) ==
    LET place == Pack(<<FailureTable, SlotKey(ClusterSlot(Owner(packed))), PackInt(Fingerprint(packed))>>)
        times == UnpackInt(Unpack(ValueOr(s.rows, place, Blanks))[1]) + 1
    IN IF hasFailed /\ Since(s, "_fixes") THEN Append(did.effects, Putting("rows", place, Pack(<<PackInt(times), packed>>))) ELSE did.effects

(* Like StepOn, it always reads its arguments. *)
Arrived(s, message) ==
    LET did == Stepped(s, CommandIn(message, MessageOps))
    IN CASE s.home = Anywhere /\ message # "" -> WithFailure(s, message, did, did.reply.kind = "error")

(* A read without a key is about the whole group. *)
Queried(s, c) == TryOr(QueryOn(AtHome(s, IF c.key = "" THEN Anywhere ELSE ClusterSlot(c.key)), c), Failed)
=============================================================================
