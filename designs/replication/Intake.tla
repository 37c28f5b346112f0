------------------------------- MODULE Intake -------------------------------
(* A leader takes requests, and gathers the writes of a batch into an entry. *)
EXTENDS Entries, Locking, Sessions, Timekeeping

OtherKeys(c) == IF c.op \in OneKeyOps THEN 0 ELSE Len(c.args)

(* About the most that the reply to c can hold, if no value is written first that is larger than BulkyBytes. *)
ReplyBytes(t, c) == BytesAt(t, c, 1, Words(c)) + OtherKeys(c) * BulkyBytes

(* Whether a request id is neither remembered, nor perhaps forgotten, nor perhaps of a cluster whose backup is restored here, nor waiting in the log. *)
IsNewId(c, replies, ids, restore, log, applied) ==
    /\ restore.run = "" \/ (~restore.loading /\ c.ticket <= LogLast(ids))
    /\ c.id \notin DOMAIN replies /\ c.ticket >= LogBase(ids)
    /\ \A i \in applied + 1..LogLast(log) : \A j \in 1..Count(LogAt(log, i)) : Command(LogAt(log, i), j).id # c.id

(* Whether the SET c has the next number after `prior`, which is one or more SETs of its session. *)
Continues(prior, c) == prior.op \in {SetOp, "_sets"} /\ <<prior.id, NumberOf(prior)>> = <<c.id, NumberOf(c) - Span(prior)>>

(* Whether the first read of a queue has no write to wait for. *)
IsDue(queue, applied) == queue # <<>> /\ Head(queue).index <= applied

(* The command that follows the GETs from request i on, if it is on their connection and at most `most` further. Otherwise a GET. *)
RECURSIVE AfterGets(_, _, _)
AfterGets(requests, i, most) ==
    IF most > 0 /\ i < Len(requests) /\ requests[i].body.op = GetOp /\ requests[i + 1].conn = requests[i].conn
    THEN AfterGets(requests, i + 1, most - 1)
    ELSE requests[i].body

(* Whether c is a GET, or a SET with no request id or number. *)
MayRideInRun(c) == c.op = GetOp \/ (IsPlainSet(c) /\ ~IsNumbered(c))

(* Whether a read would get another answer at a later time. One without a key may go through all strings, so it is not tried. *)
ChangesBy(strings, rows, now, lacks, time, c) ==
    IF c.op = GetOp THEN HasLapsed(MachineState(strings, rows, time), c.key) /\ ~HasLapsed(MachineState(strings, rows, now), c.key)
    ELSE c.key = "" \/ Queried(StateLacking(strings, rows, now, lacks), c) # Queried(StateLacking(strings, rows, time, lacks), c)

(* What is logged for a write that may not run: its refusal, or else the machine's look at its id. *)
InPlaceOf(c, refusal) == IF refusal = "" THEN [Recalling(c) EXCEPT !.id = c.id, !.ticket = c.ticket] ELSE Refused(c, refusal)

(* A string's first expiry takes memory. A full group allows it out of its reserve, since it makes room later. *)
MayAddExpiry(t, rows, c) == c.op \in TimedOps /\ c.key \in DOMAIN t /\ ExpiryPlace(c.key) \notin DOMAIN rows

(* Their replies, of at most BulkyBytes each, are a small part of what an entry's may hold. *)
MostGetsAhead == 24

(*
--mpcal Intake {
    part Intake(ref fence, ref reply[_])
    variables
        serving = FALSE,    \* @status
        served = 0,         \* the term in which the waiting requests were taken
        writes = <<>>,      \* those that wait for an entry, with the reads that ride with them
        riders = <<>>,      \* runs of requests, as they were read: each of `writes` is followed by `more` of them
        conns = <<>>,       \* for each connection, the index that its next read must see, or Barred
        bulky = 0,          \* the last entry with a write that is larger than BulkyBytes
        \* The model's keys of other groups. An older version may have logged a write of one, so no invariant can say this.
        foreignKeys = {"far"},  \* @ghost

        \* Only within Take: the entry that is being gathered.
        gathered = <<>>, gatheredBytes = 0,
        words = <<>>,       \* the keys and values of the plain SETs that follow in it
        lastSet = <<>>,     \* the place of each key's value among those
        opener = 0,         \* the place in the batch of the SET that a run follows, or 0
        owing = 0;          \* the bytes that its replies may hold, or that it leaves for a snapshot
    { Take(); }

    macro Respond(r, answer) {
        reply[self] := [conn |-> r.conn, seq |-> r.seq, body |-> answer];
    }

    macro AnswerGet(r) {
        if (restore.loading) { Respond(r, Loading); }
        else if (IsOverdue(expiring, now)) { Respond(r, LookupString(MachineState(table, rows, now), r.body.key)); }
        else { Respond(r, Lookup(table, r.body.key)); };
    }

    \* The request is answered when the entry that is being gathered is applied.
    macro Ride(r, c) {
        writes := Append(writes, [conn |-> r.conn, seq |-> r.seq, index |-> LogLast(log) + 1, cmd |-> c, more |-> 0]);
        if (c.op # SetOp) {
            if (c.op \in LockingOps) { Claim(r, c); };
            if (c.op \in GrowingOps) { bulky := LogLast(log) + 1; owing := owing + BytesAt(table, c, 1, Words(c)); }
            else if (bulky > applied) { owing := EntryBytes; }
            else if (~slim) { owing := owing + ReplyBytes(table, c); }
            else if (c.args # <<>>) { owing := owing + OtherKeys(c) * BulkyBytes; };
        };
    }

    \* A read waits for the round `needs`. It may see the log up to the index at which it came, and no further.
    \* One that follows a write on its connection sees exactly that much. If that write is in
    \* the entry that is being gathered, the entry's commit confirms the read, as a round would.
    \* If none is being gathered, that write was of an earlier term, and has been cut off the log.
    macro QueueRead(r, c, behind, needs) {
        if (behind > LogLast(log) /\ gatheredBytes > 0) { Ride(r, c); }
        else {
            with (q = [conn |-> r.conn, seq |-> r.seq, index |-> LogLast(log), round |-> needs, cmd |-> c]) {
                if (behind <= applied) { reads := Append(reads, q); }
                else { later := Append(later, q); conns[r.conn] := LogLast(log); };
            };
        };
    }

    \* A fence that has seen a majority in this term proves what a round would. A GET is then answered at once, unless
    \* its value may be large or a request may be ahead of it on its connection. Another read needs no round of its
    \* own, but keeps its place behind those that do. A backup's hold begins after its fence, so that does not count.
    \* Every read is answered at the log's time. If the present time may give another answer, it rides with an entry that has that.
    macro TakeRead(r, behind, isFenced) {
        with (isPrompt = isFenced /\ r.body.op = GetOp /\ slim /\ behind <= applied /\ reads = <<>> /\ ~IsDue(later, applied)) {
            if (/\ stamp # NoStamp /\ (IsRead(r.body) \/ r.body.op = "scan")
                /\ \/ ~isPrompt /\ applied < LogLast(log)
                   \/ IsOverdue(ringing, stamp)
                   \/ ChangesBy(table, rows, now, Lacking(level), stamp, r.body)) {
                if (gatheredBytes = 0) { gatheredBytes := Weight(Stamp(stamp, FALSE)); };
                Ride(r, r.body);
                conns[r.conn] := Max(behind, LogLast(log) + 1);
            } else if (isPrompt) { AnswerGet(r); }
            else { QueueRead(r, r.body, behind, IF isFenced /\ r.body.op # "backup" THEN LastRound(reads, later) ELSE round + 1); };
        };
    }

    macro QueueRefusal(r, failure, behind) {
        with (c = Refused(r.body, failure.text)) { QueueRead(r, c, behind, round + 1); };
    }

    \* Another version or level may have taken an earlier attempt, so only a new id is told that it has not run.
    \* The other answer may show that an attempt is in the log, so it waits until no crash can undo that.
    macro Deny(r, failure, behind) {
        if (r.body.id = "" \/ IsNewId(r.body, replies, ids, restore, log, applied)) { QueueRefusal(r, failure, behind); }
        else { QueueRefusal(r, Unknown, Max(behind, LogLast(log))); };
    }

    \* The request cannot run for now.
    macro PutOff(r, failure, behind) {
        if (IsNumbered(r.body)) { with (refused = Refused(r.body, failure.text)) { GatherInSession(r, refused); }; }
        else { with (told = Impatient(r.body, failure)) { QueueRefusal(r, told, behind); }; };
    }

    macro Pack() {
        if (words # <<>>) {
            gathered := Append(gathered, SetAll(words));
            words := <<>>;
            lastSet := <<>>;
        };
    }

    macro Weigh(c) {
        with (bytes = Weight(c)) {
            gatheredBytes := gatheredBytes + bytes;
            if (bytes > BulkyBytes) { bulky := LogLast(log) + 1; };
        };
    }

    \* Plain SETs with no other write between them go into the entry as one MSET, with the last value of each key.
    \* Only this node sees the value between, for it runs the entry from `writes`.
    macro Gather(c, isLast) {
        Weigh(c);
        if (~IsPlainSet(c) \/ (isLast /\ words = <<>>)) { Pack(); gathered := Append(gathered, c); }
        else if (c.key \in DOMAIN lastSet) { words[lastSet[c.key]] := c.args[1]; }
        else {
            words := Append(words, c.key);
            words := Append(words, c.args[1]);
            lastSet := (c.key :> Len(words)) @@ lastSet;
        };
    }

    \* Numbered SETs that follow each other go into the entry as one command.
    macro GatherInSession(r, c) {
        Ride(r, c);
        Pack();
        if (c.op = SetOp /\ gathered # <<>> /\ Continues(gathered[Len(gathered)], c)) {
            Weigh(c);
            with (at = Len(gathered)) {
                gathered[at].op := "_sets";
                gathered[at].args := Append(gathered[at].args, c.key);
                gathered[at].args := Append(gathered[at].args, c.args[1]);
            };
        } else { Gather(c, TRUE); };
        conns[r.conn] := Max(conns[r.conn], LogLast(log) + 1);
    }

    \* A refusal takes the write's place in the log. So it is the number's reply for good, unless an earlier attempt has run.
    macro TakeInSession(r, behind, noRoom) {
        if (logLevel < SessionLevel) { QueueRefusal(r, IF r.body.op = "_session" THEN NotEnabled ELSE NoSession, Max(behind, LogLast(log))); }
        else {
            with (refusal = IF ManagesSession(r.body) THEN ""
                            ELSE IF IsDisabled(r.body, logLevel) THEN NotEnabled.text
                            ELSE IF Strays(r.body) THEN CrossSlot.text
                            ELSE IF noRoom /\ r.body.op \notin IdOps THEN OutOfMemory.text ELSE "") {
                if (refusal = "" /\ ~(noRoom /\ r.body.op \in IdOps)) { GatherInSession(r, r.body); }
                else { with (other = InPlaceOf(r.body, refusal)) { GatherInSession(r, other); }; };
            };
        };
    }

    macro Seal() {
        if (stamp # NoStamp) { gathered := <<Stamp(stamp, gatheredBytes = 0)>> \o gathered; };
        log := LogAppend(log, Entry(term, IF words = <<>> THEN gathered ELSE Append(gathered, SetAll(words)), gatheredBytes));
        unsent := unsent + EntryWeight(LogAt(log, LogLast(log)));
        gathered := <<>>;
        words := <<>>;
        gatheredBytes := 0;
        lastSet := <<>>;
        owing := 0;
    }

    \* While any node's memory is full, a write that may add data is refused before it is in the log.
    \* The refusal waits like a read: a request ahead of it may yet be redirected, and a deposed leader
    \* could be wrong that an id is new. Only the machine knows an id of its own, so that is looked up through the log.
    \* A locking command's ticket tells the machine which are of one connection, as a session's name does.
    \* GETs just ahead of a write that will be gathered ride with it. Their pipeline then needs no round, and is answered in one piece.
    macro TakeOne(requests, i, r, isLast, isFenced, isWary, isSpent) {
        if (r.conn \notin DOMAIN conns) { conns := (r.conn :> 0) @@ conns; };
        with (behind = conns[r.conn],
              noRoom = /\ (pressure = MemoryFull \/ crowded # {}) /\ r.body.op # DeleteOp
                       /\ r.body.op \notin FreeingOps \/ (isSpent /\ MayAddExpiry(table, rows, r.body))) {
            if (behind = Barred) { Respond(r, Moved(leader)); }
            else if (overdue # {} /\ r.body.op \notin LockingOps /\ BusyKeys(r.body, locked, claims) # {}) { PutOff(r, StillLocked, behind); }
            else if (doubted /\ stamp # NoStamp /\ NeedsTime(r.body) /\ ~IsRead(r.body)) { PutOff(r, ClocksDisagree, behind); }
            else if (/\ r.body.op = GetOp /\ (behind <= LogLast(log) \/ (words = <<>> /\ gathered = <<>>))
                     /\ ~isFenced /\ slim /\ bulky <= applied /\ ~noRoom /\ ~holding /\ ~isWary /\ ~doubted
                     /\ LET c == AfterGets(requests, i, MostGetsAhead)
                        IN IsAlwaysLogged(c) /\ ~IsDisabled(c, logLevel) /\ (IsNumbered(c) => logLevel >= SessionLevel)
                           /\ ~AwaitsFixes(c, logLevel, lineage, known, limit)) {
                Ride(r, r.body);
                conns[r.conn] := Max(behind, LogLast(log) + 1);
            } else if (IsQuery(r.body) /\ (logLevel >= SessionLevel \/ r.body.op \notin TimedOps)) { TakeRead(r, behind, isFenced); }
            else if (r.body.op = "backupHold") { TakeHold(r); }
            else if (r.body.op = "backupRelease") { EndHold(r); }
            else if (AwaitsFixes(r.body, logLevel, lineage, known, limit)) { Deny(r, NotYetFixed, behind); }
            else if (IsNumbered(r.body) \/ ManagesSession(r.body)) { TakeInSession(r, behind, noRoom); }
            else if (IsDisabled(r.body, logLevel)) { Deny(r, NotEnabled, behind); }
            else if (Strays(r.body)) { Deny(r, CrossSlot, behind); }
            else if (IsLockingOnce(r.body) /\ IsNewId(r.body, replies, ids, restore, log, applied)) { QueueRefusal(r, NotUnderOnce, behind); }
            else if (noRoom /\ r.body.op \in IdOps /\ r.body.id = "") {
                with (recall = InPlaceOf(r.body, "")) { Ride(r, recall); Gather(recall, isLast); };
                conns[r.conn] := Max(behind, LogLast(log) + 1);
            } else if (noRoom /\ (r.body.id = "" \/ IsNewId(r.body, replies, ids, restore, log, applied))) {
                QueueRefusal(r, OutOfMemory, behind);
            } else if (r.body.op \in LockingOps /\ r.body.id = "") {
                with (marked = [r.body EXCEPT !.ticket = r.conn]) { Ride(r, marked); Gather(marked, isLast); };
                conns[r.conn] := Max(behind, LogLast(log) + 1);
            } else {
                assert Touched(r.body) \cap foreignKeys = {};
                Ride(r, r.body);
                Gather(r.body, isLast);
                if (behind <= LogLast(log)) { conns[r.conn] := LogLast(log) + 1; };
                if (~isLast /\ IsPlainSet(r.body) /\ slim /\ ~isWary) { opener := i; };
            };
        };
    }

    \* Once a plain SET is gathered, TakeOne would let each GET and plain SET behind it on its connection ride too,
    \* and would owe nothing for them until a value is bulky. So such a run is queued as one value.
    macro EndRun(requests, final) {
        if (opener > 0) {
            if (final > opener) {
                writes[Len(writes)].more := final - opener;
                riders := riders \o SubSeq(requests, opener + 1, final);
            };
            opener := 0;
        };
    }

    \* The writes of a batch share an entry. A request id ends it, because old ids are forgotten only between entries.
    macro TakeEach(requests, isFenced, isSpent) {
        for (i \in 1..Len(requests)) {
            with (r = requests[i], isLast = i = Len(requests)) {
                if (opener > 0 /\ MayRideInRun(r.body) /\ bulky <= applied /\ r.conn = requests[opener].conn) {
                    if (r.body.op # GetOp) {
                        assert r.body.key \notin foreignKeys;
                        Gather(r.body, FALSE);
                    };
                } else {
                    EndRun(requests, i - 1);
                    with (isWary = locked # {} \/ marks # <<>> \/ yielding # {}) {
                        if (isWary) { Screen(r); };
                        if (r.conn \notin halted) { TakeOne(requests, i, r, isLast, isFenced, isWary, isSpent); };
                    };
                };
                if (gatheredBytes > 0 /\ (isLast \/ (r.body.id # "" /\ ~IsNumbered(r.body)) \/ owing >= EntryBytes)) {
                    EndRun(requests, i);
                    Seal();
                };
            };
        };
    }

    macro TakeAll(requests, isFenced) {
        with (isSpent = stamp # NoStamp /\ (pressure = MemoryFull \/ crowded # {}) /\ reserve = MemoryFull) { TakeEach(requests, isFenced, isSpent); };
        EndScreening();
        if (stamp # NoStamp) {
            if (UsesTime(requests)) { timed := LogLast(log); };
            stamp := NoStamp;
        };
    }

    macro AwaitRoom() {
        await serving /\ heir = 0 /\ unsent < BatchBytes;
    }

    macro DateAndTake(requests, isFenced) {
        Date(requests);
        if (parked = <<>>) { TakeAll(requests, isFenced); };
    }

    macro Take() {
        AwaitRoom();
        await parked = <<>>;
        with (batch = fence, requests = batch.requests, isFenced = Cardinality(batch.seen) >= Majority) { DateAndTake(requests, isFenced); };
    }
}
*)
=============================================================================
