------------------------------- MODULE Locking ------------------------------
(* A leader keeps a request out of the log while one of its keys is locked,  *)
(* or may be by an entry that has yet to be applied. So nothing waits once   *)
(* it is logged, and only locking commands, messages and alarms ever meet a  *)
(* lock.                                                                     *)
(*                                                                           *)
(* Those who wait for a key take turns with the commands that lock it: all   *)
(* of the first go when it is free, and then all of the second. But nobody   *)
(* yields a turn while the key is held by a command that is stuck.           *)
EXTENDS Entries

TogetherBytes == 1000  \* about the most that a batch takes of one connection's commands that lock one key. instep.toml sets it.

(* The library's own requests have no keys of the machine's. *)
Unkeyed == {"ticket", "scan", "state", "backup", "backupHold", "backupRelease", "restore", "_session", "_settle"}

IsBusy(key, locked, claims) == key \in locked \/ key \in DOMAIN claims

KeysNamed(c) == IF c.op \in Unkeyed THEN {} ELSE AwaitedKeys(c)
BusyKeys(c, locked, claims) == {key \in KeysNamed(c) : IsBusy(key, locked, claims) /\ ~IsAway(key, ClusterSlot(c.key))}

(* A locking command's work may come in later entries, so it leaves marks that its connection's later requests wait for: *)
(* "to" on its other keys until it is answered, and "from" on its own key until it has sent a message.                   *)
KeyMark(conn, kind, key) == Pack(<<PackInt(conn), kind, key>>)
KeyMarks(conn, kind, keys) == {KeyMark(conn, kind, key) : key \in keys}
MarksLeftBy(conn, c, hasBegun) == KeyMarks(conn, "to", AwaitedKeys(c) \ {c.key}) \cup KeyMarks(conn, "from", IF hasBegun THEN {} ELSE {c.key})

(* One that changes nothing repeats another that has begun. *)
HasBegun(effects) == effects = <<>> \/ \E i \in 1..Len(effects) : effects[i].space = "mail"

(* The marks that a request may not pass. Messages keep their order, so it need not wait to send one to a key. *)
(* The machine keeps the order of a key's locking commands that run with no letter between, as a batch's do.  *)
(* It may have to queue all of those, so they are few.                                                        *)
MarksAhead(conn, c, ofBatch, marks) ==
    IF c.op \notin LockingOps THEN KeyMarks(conn, "to", KeysNamed(c))
    ELSE KeyMarks(conn, "to", IF EndsAtOnce(c) THEN AwaitedKeys(c) ELSE {c.key})
         \cup KeyMarks(conn, "from", AwaitedKeys(c) \ {c.key})
         \cup {one \in KeyMarks(conn, "from", {c.key}) : one \notin ofBatch \/ marks[one] * Weight(c) >= TogetherBytes}

(* Whether the command that is being applied has a request at this node. *)
IsAwaited(writes, applied) == writes # <<>> /\ Head(writes).index = applied

(* An earlier attempt with the same id may have run. *)
Impatient(c, failure) == IF c.id = "" /\ c.op \notin IdOps THEN failure ELSE Unknown

(*
--mpcal Locking {
    part Locking(ref weary)
    variables
        locked = {},    \* @lazy @type: Set(Bytes);

        \* A leader's. For each key, how many locking commands it has logged and not applied.
        claims = <<>>,  \* @type: Bytes -> Int;
        claimants = {},     \* their requests
        \* How many commands have left each mark, and, only within Take, the marks of the batch.
        marks = <<>>,   \* @type: Bytes -> Int;
        batchMarks = {},
        deferred = <<>>,    \* requests that wait as if they were still in the port,
        halted = {},        \* their connections,
        wanted = {},        \* the keys and marks that they wait for,
        sought = {},        \* and also those that one has waited for, while it still waits for another
        yielding = {},      \* keys whose locking commands wait: the sought ones, and those whose turn has just come

        \* The requests that wait for each token.
        promised = <<>>,    \* @type: Bytes -> Seq({conn: Int, seq: Int, key: Bytes, marks: Set(Bytes)});
        \* The tokens that have been waited for in vain and have no reply yet, and how many of each key's are stuck.
        lateTokens = <<>>,  \* @type: Bytes -> {key: Bytes, isStuck: Bool};
        stuckKeys = <<>>,   \* @type: Bytes -> Int;

        \* The tokens and the deferred requests that were there a period ago, and the requests that wait no longer.
        oldTokens = {}, oldRequests = {}, overdue = {};
    { either { Resume(); } or { Weary(); }; }

    macro NoteLock(e) {
        if (e.kind = "put") { locked := locked \cup {Owner(e.key)}; } else { locked := locked \ {Owner(e.key)}; };
    }

    macro CountUp(counts, key) {
        counts := (key :> ValueOr(counts, key, 0) + 1) @@ counts;
    }

    macro CountDown(counts, key) {
        if (counts[key] = 1) { counts := Remove(counts, key); } else { counts[key] := @ - 1; };
    }

    macro LeaveMarks(some) {
        with (listed = InOrder(some)) { for (which \in 1..Len(listed)) { CountUp(marks, listed[which]); }; };
    }

    macro RemoveMarks(some) {
        with (listed = InOrder(some)) { for (which \in 1..Len(listed)) { CountDown(marks, listed[which]); }; };
    }

    macro Claim(r, c) {
        if (~EndsAtOnce(c) \/ IsBusy(c.key, locked, claims)) {
            claimants := claimants \cup {<<r.conn, r.seq>>};
            CountUp(claims, c.key);
            LeaveMarks(MarksLeftBy(r.conn, c, FALSE));
            batchMarks := batchMarks \cup {KeyMark(r.conn, "from", c.key)};
        };
    }

    macro Unclaim(r, c) {
        if (<<r.conn, r.seq>> \in claimants) {
            claimants := claimants \ {<<r.conn, r.seq>>};
            CountDown(claims, c.key);
            RemoveMarks(MarksLeftBy(r.conn, c, FALSE));
        };
    }

    macro Postpone(r) {
        deferred := Append(deferred, r);
        halted := halted \cup {r.conn};
    }

    macro WaitFor(r, obstacles) {
        Postpone(r);
        wanted := wanted \cup obstacles;
        sought := sought \cup obstacles;
    }

    \* The request is to be taken unless its connection is then halted. Marks end by themselves, as Weary breaks promises.
    macro Screen(r) {
        if (r.conn \in halted) { Postpone(r); }
        else {
            with (ahead = {one \in MarksAhead(r.conn, r.body, batchMarks, marks) : one \in DOMAIN marks}) {
                if (ahead # {}) { WaitFor(r, ahead); }
                else if (<<r.conn, r.seq>> \in overdue) { oldRequests := oldRequests \ {<<r.conn, r.seq>>}; }
                else if (r.body.op \in LockingOps) { if (r.body.key \in yielding /\ r.body.key \notin DOMAIN stuckKeys) { Postpone(r); }; }
                else {
                    with (busy = BusyKeys(r.body, locked, claims)) {
                        if (busy # {}) {
                            WaitFor(r, busy);
                            sought := sought \cup {key \in KeysNamed(r.body) : key \in yielding};
                        };
                    };
                };
            };
        };
    }

    macro EndScreening() {
        if (sought # {}) { yielding := yielding \cup sought; };
        if (overdue # {}) { overdue := {}; };
        if (batchMarks # {}) { batchMarks := {}; };
    }

    macro ClearDeferred() {
        deferred := <<>>;
        halted := {};
        yielding := sought;
        sought := {};
        wanted := {};
    }

    macro Resume() {
        await yielding # {};
        await yielding # sought \/ overdue # {} \/ \E key \in wanted : ~IsBusy(key, locked, claims) /\ key \notin DOMAIN marks;
        AwaitRoom();
        await parked = <<>>;
        with (requests = deferred) {
            ClearDeferred();
            DateAndTake(requests, FALSE);
        };
    }

    macro Promise(c, did) {
        if (IsAwaited(writes, applied)) {
            with (token = did.reply.items[1][1], left = MarksLeftBy(Head(writes).conn, c, HasBegun(did.effects))) {
                LeaveMarks(left);
                promised := (token :> Append(ValueOr(promised, token, <<>>), [conn |-> Head(writes).conn, seq |-> Head(writes).seq, key |-> c.key, marks |-> left])) @@ promised;
            };
            writes := Tail(writes);
        };
    }

    macro Fulfil(token, answer) {
        for (waiter \in 1..Len(promised[token])) {
            with (asker = promised[token][waiter]) { Respond(asker, answer); RemoveMarks(asker.marks); };
        };
        promised := Remove(promised, token);
        oldTokens := oldTokens \ {token};
    }

    macro ForgetLate(token) {
        if (token \in DOMAIN lateTokens) {
            with (late = lateTokens[token]) { if (late.isStuck) { CountDown(stuckKeys, late.key); }; };
            lateTokens := Remove(lateTokens, token);
        };
    }

    macro NoteLate(token, held, stuck) {
        ForgetLate(token);
        lateTokens := (token :> [key |-> held, isStuck |-> stuck]) @@ lateTokens;
        if (stuck) { CountUp(stuckKeys, held); };
    }

    \* A message that names a late token tries its command again. If that sends nothing, it waits only for the others
    \* that hold its key. It is then not stuck, for it ends once they yield.
    macro FollowLate(names, made) {
        if (lateTokens # <<>>) {
            for (which \in 1..Len(names)) {
                if (names[which] \in DOMAIN lateTokens) {
                    with (token = names[which], key = lateTokens[token].key) { NoteLate(token, key, HasBegun(made)); };
                };
            };
        };
    }

    macro BreakPromise(token) {
        with (key = promised[token][1].key) { NoteLate(token, key, TRUE); };
        Fulfil(token, Unknown);
    }

    macro BreakPromises(tokens) {
        with (given = InOrder(tokens)) { for (nth \in 1..Len(given)) { BreakPromise(given[nth]); }; };
    }

    \* Nobody waits for long on a group that is down. But a long pipeline may take its time, as long as it moves.
    macro Weary() {
        await deferred # <<>> \/ promised # <<>>;
        await Expired(weary);
        Restart(weary);
        BreakPromises(oldTokens);
        oldTokens := DOMAIN promised;
        with (names = {<<deferred[i].conn, deferred[i].seq>> : i \in 1..Len(deferred)}, moved = {name[1] : name \in oldRequests \ names}) {
            overdue := {name \in names \cap oldRequests : name[1] \notin moved};
            oldRequests := names;
        };
    }
}
*)
=============================================================================
