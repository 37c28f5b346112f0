------------------------------ MODULE Moments -------------------------------
(* Time in a real history. A client knows only between which times its       *)
(* request ran, so each deadline is a range too: its row has the earliest    *)
(* time, and `latest` the other end. Commands are tried at the ends of those *)
(* ranges. No model uses this.                                               *)
EXTENDS Service

(* A machine that stores the time itself is `beyond` this, and is not judged from then on. *)
FirstStore == [latest |-> <<>>, shelf |-> <<>>, beyond |-> FALSE] @@ EmptyStore

IdLeeway == 0  \* milliseconds by which an id may outlast the time in its row. A design's instep.toml may set it.

Greater(a, b) == IF a > b THEN a ELSE b
Shifted(time, by) == IF AddFits(time, by) THEN time + by ELSE time
DeadlinesIn(store) == {p \in DOMAIN store.rows : TableOf(p) \in {ExpiryTable, AlarmTable, IdTable}}

(* A row's deadline, and the row with another. *)
Earliest(store, p) == IF TableOf(p) = IdTable THEN UnpackInt(Unpack(store.rows[p])[1]) ELSE TimeAt(store.rows, p)
Redated(store, p, time) == IF TableOf(p) = IdTable THEN Pack(<<PackInt(time)>> \o Tail(Unpack(store.rows[p]))) ELSE PackInt(time)

(* An id bears only on the requests that name it. Between those it lies on the `shelf`. *)
Shelved(store) ==
    LET ids == {p \in DOMAIN store.latest : TableOf(p) = IdTable}
    IN [store EXCEPT !.shelf = [p \in ids |-> <<store.rows[p], store.latest[p]>>] @@ @, !.rows = RemoveAll(@, ids), !.latest = RemoveAll(@, ids)]
Unshelved(store, request) ==
    LET p == IdPlace(request)
    IN IF request.args = <<>> \/ p \notin DOMAIN store.shelf THEN store
       ELSE [store EXCEPT !.shelf = Remove(@, p), !.rows = (p :> store.shelf[p][1]) @@ @, !.latest = (p :> store.shelf[p][2]) @@ @]

(* The store at this time, with each deadline as late or as early as it can be without having passed. *)
Pinned(store, time, isLate) ==
    LET Time(p) == Greater(time, IF isLate THEN store.latest[p] ELSE Earliest(store, p))
    IN [store EXCEPT !.now = time, !.rows = [p \in DOMAIN store.latest |-> Redated(store, p, Time(p))] @@ @]

(* What a command has made of that, with ranges again. It could have run at any time from lo to hi. *)
Unpinned(store, pinned, after, lo, hi) ==
    LET IsOld(p) == p \in DOMAIN store.latest /\ after.rows[p] = pinned.rows[p]
        New(p, time) == Shifted(Earliest(after, p), time - pinned.now)
    IN [after EXCEPT !.now = 0,
                     !.rows = [p \in DeadlinesIn(after) |-> IF IsOld(p) THEN store.rows[p] ELSE Redated(after, p, New(p, lo))] @@ @,
                     !.latest = [p \in DeadlinesIn(after) |-> IF IsOld(p) THEN store.latest[p] ELSE New(p, hi + IF TableOf(p) = IdTable THEN IdLeeway ELSE 0)]]

Passed(store, p) ==
    LET pinned == Pinned(store, Earliest(store, p), FALSE)
        after == IF TableOf(p) = AlarmTable THEN AfterAlarm(StateOf(pinned), p)
                 ELSE After(StateOf(pinned), <<IF TableOf(p) = IdTable THEN Dropping("rows", p) ELSE Erase(Owner(p))>>)
    IN Unpinned(store, pinned, WithState(pinned, after), pinned.now, store.latest[p])

RECURSIVE SurelyPassed(_, _), PerhapsPassed(_, _, _, _)
SurelyPassed(store, lo) ==
    LET due == {<<store.latest[p], p>> : p \in {q \in DOMAIN store.latest : store.latest[q] < lo}}
    IN IF due = {} THEN store ELSE SurelyPassed(Passed(store, Soonest(due)[2]), lo)

Doubtful(store, hi) == {p \in DOMAIN store.latest : Earliest(store, p) < hi}

(* Only the deadlines of a request's slot bear on it. Alarms that set further alarms could go on for ever. *)
PerhapsPassed(stores, hi, slot, most) ==
    IF stores = {} \/ most = 0 THEN {[s EXCEPT !.beyond = TRUE] : s \in stores}
    ELSE stores \cup PerhapsPassed(UNION {{Passed(s, p) : p \in {q \in Doubtful(s, hi) : ClusterSlot(Owner(q)) = slot}} : s \in stores},
                                   hi, slot, most - 1)

(* Two stores have the same keys and rows, and differ in more than their deadlines. *)
HoldTheTime(a, b) ==
    /\ DOMAIN a.data = DOMAIN b.data /\ DOMAIN a.rows = DOMAIN b.rows
    /\ a.data # b.data \/ RemoveAll(a.rows, DeadlinesIn(a)) # RemoveAll(b.rows, DeadlinesIn(b))

(* If the ends give different integers, the client's may lie between them. If they give different lists, a
   prompt read without a key is tried at every time, and any other is not judged. *)
AtTheEnds(store, request, lo, hi, got, Outcomes(_, _)) ==
    LET pins == {Pinned(store, time, isLate) : time \in IF request.op \in TimedOps THEN {lo, hi} ELSE {lo}, isLate \in BOOLEAN}
        ends == UNION {{[o EXCEPT !.state = Unpinned(store, pinned, @, lo, hi)] : o \in Outcomes(pinned, request)} : pinned \in pins}
        OfKind(kind) == {o \in ends : "reply" \in DOMAIN o /\ o.reply.kind = kind}
        digits == IF got = "" THEN "" ELSE SubSeq(got, 2, Len(got))
        isBetween == IsInt(digits) /\ \E a, b \in OfKind("int") : a.reply.n < ToInt(digits) /\ ToInt(digits) < b.reply.n
    IN CASE \E a, b \in ends : DOMAIN a = DOMAIN b /\ store \notin {a.state, b.state} /\ HoldTheTime(a.state, b.state) ->
                {[state |-> [store EXCEPT !.beyond = TRUE]]}
         [] isBetween                       -> ends \cup {[o EXCEPT !.reply.n = ToInt(digits)] : o \in OfKind("int")}
         [] Cardinality(OfKind("list")) > 1 ->
                IF hi - lo > 3 * ClockSlack \/ request.key # "" \/ ~ChangesNothing(request) THEN {[state |-> o.state] : o \in ends}
                ELSE UNION {{[o EXCEPT !.state = store] : o \in Outcomes([store EXCEPT !.now = time], request)} : time \in lo..hi}
         [] OTHER                           -> ends

(* A search is faster if it is told that an outcome is the only one. *)
Sole(outcomes) == IF Cardinality(outcomes) = 1 THEN CHOOSE o \in outcomes : TRUE ELSE outcomes

Sometime(store, request, during, Outcomes(_, _)) ==
    LET lo == Greater(during.from - ClockSlack, 0)
        hi == during.to + ClockSlack
        surely == SurelyPassed(Unshelved(store, request), lo)
        ends == UNION {AtTheEnds(s, request, lo, hi, during.reply, Outcomes) : s \in PerhapsPassed({surely}, hi, ClusterSlot(request.key), 6)}
    IN CASE store.beyond -> [state |-> store]
         [] store.latest = <<>> /\ request.op \notin TimedOps -> Sole(Outcomes(store, request))
         [] request.key = "" /\ ChangesNothing(request) /\ Doubtful(surely, hi) # {} -> [state |-> store]
         [] OTHER -> {[o EXCEPT !.state = Shelved(@)] : o \in ends}
=============================================================================
