------------------------------- MODULE Backup -------------------------------
(* How a group is backed up and restored. instep.toml maps the tools'        *)
(* requests to the ops "state", "restore" and those that begin with "backup". *)
(*                                                                           *)
(* A backup is a read that takes many requests. The first fixes its moment.  *)
(* From then on the leader saves the old value of each key that is written,  *)
(* so that it can give each page as it was at that moment.                   *)
(*                                                                           *)
(* For one moment of all groups, the first request is a hold, after which    *)
(* the leader applies nothing. Once all groups hold, the tool releases them. *)
(* A release succeeds only if the hold is unbroken, and a page only once a   *)
(* later round shows that this leader still leads. So the pages show the     *)
(* group's state at every instant between the two requests. The timer only   *)
(* bounds the writers' wait: whenever it fires, the attempt is void.         *)
(*                                                                           *)
(* A hold that has a name is a cut. It goes through the log, so that every   *)
(* replica saves old values from the same entry on. Its first page proves    *)
(* the moment as above. The cursors of the others have the name, and any     *)
(* replica that has the cut gives those, since they can no longer change.    *)
(*                                                                           *)
(* A restore is a run of writes. It claims an empty group, loads pairs in    *)
(* order, and finishes. The group serves nothing in between. Each step names *)
(* its run, and changes nothing if it comes again, so a run can be resumed.  *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep, Storing, Pages, Upgrade, Posting

NoBackup == [conn |-> 0, pages |-> 0]
NoRestore == [run |-> "", loading |-> FALSE, loaded |-> 0]

Loading    == Failure("ERR a restore is loading this cluster, which serves nothing until it is complete")
BackupLost == Failure("ERR the backup was interrupted, and must begin again")

(* `trust` leaves an empty group empty. *)
RecordCount(t, rows) == KeyCount(t) + KeyCount(rows) - IF OfficePlace \in DOMAIN rows THEN 1 ELSE 0

LapsedCount(t, expiring, now) ==
    IF IsOverdue(expiring, now) THEN Cardinality({item \in expiring : item[1] < now /\ Owner(item[2]) \in DOMAIN t}) ELSE 0

(* What a read gets, unless it goes on with a backup. *)
Observed(t, rows, expiring, now, level, ticket, restore, c) ==
    IF restore.loading /\ c.op # "state" /\ c.op # "refused" THEN Loading
    ELSE IF c.op = "scan" THEN Scanned(MachineState(t, rows, now), c)
    ELSE IF c.op = "backup" THEN BackupLost
    ELSE IF c.op = "state"
    THEN IF c.key = "routes" THEN List(<<Routes(rows), Office(rows).found>>)
         ELSE List(<<FromInt(RecordCount(t, rows)), FromInt(ticket), restore.run, IF restore.loading THEN "loading" ELSE "serving">>
                   \o IF now = 0 THEN <<>> ELSE <<FromInt(now)>>)
    ELSE IF c.op = GetOp THEN LookupString(MachineState(t, rows, now), c.key)
    ELSE IF c.op = CountOp THEN Number(KeyCount(t) - LapsedCount(t, expiring, now))
    ELSE IF c.op = "ticket" THEN Number(ticket)
    ELSE IF c.op = "refused" THEN Failure(c.args[1])
    ELSE Queried(StateLacking(t, rows, now, Lacking(level)), c)

(* In a restore's command, the key is the step and the first argument is the run. Only an empty group takes a new run. *)
MayRestore(t, rows, restore, c) == c.args[1] = restore.run \/ (c.key = "claim" /\ RecordCount(t, rows) = 0)
NotRestored(c) == Failure(IF c.key = "claim" THEN "ERR the group has other data" ELSE "ERR the group is not being loaded by this restore")

(* The time in a step's argument i, if it has one. *)
TimeGiven(c, i) == IF Len(c.args) >= i /\ c.args[i] # "" THEN ToInt(c.args[i]) ELSE 0

(* Bucket i of n of a table as it was. *)
OldBucket(t, saved, added, i, n) == RemoveAll(Bucket(saved, i, n) @@ Bucket(t, i, n), DOMAIN Bucket(added, i, n))

(* An expiry is saved as a plain number, so that an import can have one. *)
Unloaded(place, row) == IF TableOf(place) = ExpiryTable THEN FromInt(UnpackInt(row)) ELSE Pack(<<place, row>>)

(* A page has the next one's number, or 0 after the last, and then each key with its value. A row is such a pair too: *)
(* its owner, by which a restore finds its group, and all the rest. If a page has rows, their number ends it.         *)
Page(next, strings, rows) ==
    LET keys == InOrder(DOMAIN strings)
        places == InOrder(DOMAIN rows)
        Pairs(n, First(_), Second(_)) == [j \in 1..2 * n |-> IF j % 2 = 1 THEN First((j + 1) \div 2) ELSE Second(j \div 2)]
    IN List(<<FromInt(next)>> \o Pairs(Len(keys), LAMBDA j : keys[j], LAMBDA j : strings[keys[j]])
                              \o Pairs(Len(places), LAMBDA j : Owner(places[j]), LAMBDA j : Unloaded(places[j], rows[places[j]]))
                              \o IF places = <<>> THEN <<>> ELSE <<FromInt(Len(places))>>)

Loaded(step, key, value) ==
    CASE step = "load" -> Store(key, value)
      [] IsInt(value)  -> Expire(key, ToInt(value))
      [] OTHER         -> Putting("rows", Unpack(value)[1], Unpack(value)[2])

(*
--mpcal Backup {
    part Backup(ref hold, ref lapse)
    variables
        restore = NoRestore,  \* @lazy @status
        \* The backup that is under way. Of the keys written since it began: their old values, and those that had none.
        backup = NoBackup, saved = <<>>, savedRows = <<>>,
        added = <<>>, addedRows = <<>>,  \* @type: Bytes -> Bytes;
        cutName = 0,                     \* a multiple of Places, if the backup is a cut
        holding = FALSE, extensions = 0; \* how many more periods the hold may last
    { either { AnswerBackup(); } or { DropHold(); } or { DropCut(); } or { ForgetCut(); }; }

    macro EndBackup() {
        holding := FALSE;
        extensions := 0;
        cutName := 0;
        backup := NoBackup;
        saved := <<>>;
        added := <<>>;
        savedRows := <<>>;
        addedRows := <<>>;
    }

    \* A cut ends by an entry, once its connection has closed.
    macro EndOwnBackup() {
        if (cutName = 0) { EndBackup(); };
    }

    \* The keys are about to be written in t, whose old values go to `olds`, and whose new keys to `news`.
    macro Preserve(t, olds, news, keys) {
        with (first = {k \in keys : k \notin DOMAIN olds /\ k \notin DOMAIN news}) {
            olds := Present(t, first) @@ olds;
            news := [k \in Absent(t, first) |-> ""] @@ news;
        };
    }

    \* A new backup takes the place of one that is under way, whose tool may have died.
    macro BeginBackup(connection) {
        EndBackup();
        backup := [conn |-> connection, pages |-> FewestPages(table) + FewestPages(rows) - 1];
    }

    \* Neither a hold nor a release waits for a round, so writers wait for little more than one trip to the tool.
    \* No hold prolongs another.
    macro BeginHold(r) {
        if (holding \/ restore.loading) { Respond(r, BackupLost); }
        else {
            BeginBackup(r.conn);
            holding := TRUE;
            Restart(hold);
            Respond(r, Ok);
        };
    }

    \* A cut is the last command of its entry.
    macro TakeHold(r) {
        if (r.body.ticket > 0 /\ logLevel >= SessionLevel) {
            GatherInSession(r, r.body);
            owing := EntryBytes;
        } else { BeginHold(r); };
    }

    \* One without a name ends the last. The messages of the commands ahead of it belong to its moment.
    macro RunCut(c, isOwn) {
        if (c.ticket = 0) { EndBackup(); }
        else {
            if (postingBytes > 0) { WrapParcels(); };
            BeginBackup(0);
            cutName := Places * c.ticket;
            if (isOwn) {
                backup.conn := Head(writes).conn;
                holding := TRUE;
                extensions := ToInt(c.args[1]);
                Restart(hold);
            };
            Restart(lapse);
        };
        Finish(Ok);
    }

    \* A node begins to serve. No earlier hold counts, since another may have served meanwhile.
    macro InheritBackup() {
        EndOwnBackup();
        backup.conn := 0;
    }

    \* The tool has left.
    macro DropCut() {
        await backup.conn # 0 /\ backup.conn \notin DOMAIN conns;
        AwaitRoom();
        if (logLevel >= SessionLevel) { LogChore(Chore("backupHold", "", <<>>)); };
        EndBackup();
    }

    macro ForgetCut() {
        await cutName > 0 /\ backup.conn \notin DOMAIN conns;
        await Expired(lapse);
        EndBackup();
    }

    \* The cursor 0 would fix a new moment, so the first page goes by the number of pages.
    macro EndHold(r) {
        if (holding /\ backup.conn = r.conn) {
            holding := FALSE;
            Respond(r, Number(backup.pages));
        } else { Respond(r, BackupLost); };
    }

    macro DropHold() {
        await holding;
        await Expired(hold);
        if (cutName = 0) { EndBackup(); }
        else if (extensions = 0) { holding := FALSE; backup.conn := -1; }
        else { extensions := extensions - 1; Restart(hold); };
    }

    \* Every ticket that was issued before is then too old.
    macro BeginEpoch(ticket) {
        ids := NewLog(IF ticket > LogLast(ids) THEN ticket ELSE LogLast(ids) + 1);
        replies := <<>>;
        asked := <<>>;
        onceBytes := 0;
    }

    \* The claim takes the empty group back to before the backup's moment. Its time stands still until all alarms are loaded.
    macro Restore(c, date) {
        if (c.args[1] # restore.run) {
            restore := [run |-> c.args[1], loading |-> TRUE, loaded |-> 0];
            EndSessions();
            if (HasFixes(level)) { now := TimeGiven(c, 2); };
        } else if (restore.loading) {
            if (c.key \in {"load", "rows"} /\ ToInt(c.args[2]) = restore.loaded) {
                for (i \in 2..Len(c.args) \div 2) { with (effect = Loaded(c.key, c.args[2 * i - 1], c.args[2 * i])) { Effect(effect); }; };
                restore.loaded := restore.loaded + Len(c.args) \div 2 - 1;
            } else if (c.key = "messages") {
                with (messages = [i \in 1..Len(c.args) \div 2 - 1 |-> c.args[2 * i + 2]]) {
                    if (ToInt(c.args[2]) = restore.loaded /\ AreRunnable(messages, level)) {
                        if (HasFixes(level)) { now := Max(now, UpToAlarm(ringing, date)); };
                        for (i \in 1..Len(messages)) { RunMessage(messages[i], Lacking(level)); };
                        restore.loaded := restore.loaded + Len(messages);
                    };
                };
            } else if (c.key = "finish") {
                BeginEpoch(ToInt(c.args[2]));
                now := Max(now, IF HasFixes(level) THEN UpToAlarm(ringing, TimeGiven(c, 3)) ELSE TimeGiven(c, 3));
                restore.loading := FALSE;
            } else if (c.key = "cancel" /\ restore.loaded = 0) { restore := NoRestore; };
        };
    }

    macro GivePage(asker, number) {
        with (n = backup.pages, strings = OldBucket(table, saved, added, number % n, n), others = OldBucket(rows, savedRows, addedRows, number % n, n)) {
            Respond(asker, Page(IF (number + 1) % n = 0 THEN 0 ELSE cutName + ((number + 1) % n), strings, others));
        };
    }

    \* The leader may have lost the cut in a restart.
    macro GivePageOrTurnAway(r) {
        if (r.body.op = "backup" /\ ToInt(r.body.args[1]) \in Max(cutName, Places)..cutName + backup.pages - 1) {
            GivePage(r, ToInt(r.body.args[1]) - cutName);
        } else { TurnAway(r); };
    }

    \* This is not a part of Answer, because a step that edits no table need not copy the values that it reads.
    \* Nothing would end a backup for a connection whose closing has been read.
    macro AnswerBackup() {
        AwaitRead(TRUE);
        with (q = Head(reads), asks = ToInt(q.cmd.args[1]), i = asks % Places) {
            if (asks = 0 /\ ~restore.loading /\ q.conn \in DOMAIN conns) { BeginBackup(q.conn); };
            if ((IF asks < Places THEN backup.conn = q.conn ELSE asks - i = cutName) /\ i <= backup.pages) {
                backup.conn := q.conn;
                GivePage(q, i);
                if ((i + 1) % backup.pages = 0) { EndOwnBackup(); };
            } else { Respond(q, Observed(table, rows, expiring, now, level, LogLast(ids), restore, q.cmd)); };
        };
        reads := Tail(reads);
    }
}
*)
=============================================================================
