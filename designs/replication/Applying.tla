------------------------------ MODULE Applying ------------------------------
(* Entries are committed, and then run against the table.                    *)
EXTENDS Entries, Locking, Upgrade

Remembered(id, r, level) == 128 + Size(id) + Size(r.text) + IF HasFixes(level) THEN ItemBytes(r) ELSE 0

(*
--mpcal Applying {
    part Applying()
    variables
        commit = 0,
        \* What the applied entries come to. The log makes it safe, so it forces no flush.
        applied = 0,        \* @lazy @status

        \* The request ids of ONCE, oldest first.
        ids = NewLog(0),    \* @lazy @bounded
        \* Its type has room for the replies of any other version.
        replies = <<>>,     \* @lazy @bounded @type: Bytes -> $reply;
        \* The fingerprint of each id's command. Ids from the data of release 0.2.0 have none.
        asked = <<>>,       \* @lazy @bounded
        onceBytes = 0;      \* @lazy
    { either { Apply(); } or { Commit(); } or { Forget(); }; }

    \* The leader's own copy counts only as far as it is flushed, in this term.
    macro Commit() {
        await role = "leader" /\ commit < sent.index;
        with (own = IF Flushed(sent).term = term THEN Flushed(sent).index ELSE 0,
              stored = [q \in Node |-> IF q = self THEN own ELSE match[q]],
              p \in Node) {
            await stored[p] > commit /\ stored[p] >= first;
            if (Cardinality({q \in Node : stored[q] >= stored[p] /\ nonces[q] = 0}) >= Majority) {
                commit := stored[p];
            } else {
                await joined > commit;
                await AreEnough({q \in Node : stored[q] >= joined /\ nonces[q] \in {0, named[q]}}, blanks, spared);
                commit := joined;
            };
        };
        chosen := Chosen(chosen, log, commit, term);
    }

    macro Finish(answer) {
        if (IsAwaited(writes, applied)) {
            Respond(Head(writes), answer);
            writes := Tail(writes);
        };
    }

    macro Conclude(c, r) {
        if (IsNumbered(c)) { KeepReply(c, r); }
        else if (c.id # "") {
            replies := (c.id :> r) @@ replies;
            asked := (c.id :> Asked(c)) @@ asked;
            ids := LogAppend(ids, c.id);
            onceBytes := onceBytes + Remembered(c.id, r, level);
        };
    }

    macro Perform(c) {
        if (HasPairs(c)) { PerformFrom(c, 1); Conclude(c, Ok); Finish(Ok); }
        else {
            SweepNamed(c);
            with (did = Requested(StateLacking(table, rows, now, Lacking(level)), c)) {
                for (place \in 1..Len(did.effects)) { with (effect = did.effects[place]) { Effect(effect); }; };
                if (IsPending(did.reply)) { Conclude(c, Unknown); Promise(c, did); }
                else { Conclude(c, did.reply); Finish(did.reply); };
            };
        };
    }

    \* A ticket is a count of the ids remembered so far. An id that was used
    \* after its ticket was issued is still here if the ticket's place is.
    \* After a restore, a ticket of any size may be an earlier cluster's.
    macro Execute(c) {
        if (c.id # "" /\ c.id \in DOMAIN replies) {
            Finish(IF c.id \in DOMAIN asked /\ asked[c.id] # Asked(c) THEN IdReused ELSE replies[c.id]);
        } else if (c.id # "" /\ c.ticket > LogLast(ids)) { Finish(IF restore.run = "" THEN NotIssued ELSE TooOld); }
        else if (c.id # "" /\ c.ticket < LogBase(ids)) { Finish(TooOld); }
        else { Perform(c); };
    }

    macro RunRiders(more) {
        for (k \in 1..more) {
            with (r = riders[k]) {
                if (restore.loading) { Respond(r, Loading); }
                else if (r.body.op # GetOp) { Put(r.body.key, r.body.args[1]); Respond(r, Ok); }
                else if (expiring = {}) { Respond(r, Lookup(table, r.body.key)); }
                else { AnswerGet(r); };
            };
        };
        riders := SubSeq(riders, more + 1, Len(riders));
    }

    \* The node that took an entry's requests runs them in their order, reads included. The others run the entry.
    macro RunEntry(e) {
        if (backup.pages > 0) { Preserve(table, saved, added, Changes(e)); };
        if (e.cmd.op = "_time") { Advance(e.cmd.ticket, e.cmd.key = "alone", Count(e) - 1); };
        with (own = WaitingFor(writes, applied)) {
            for (i \in (IF own = 0 /\ e.cmd.op = "_time" THEN 2 ELSE 1)..(IF own > 0 THEN own ELSE Count(e))) {
                with (more = IF own > 0 THEN Head(writes).more ELSE 0, c = IF own > 0 THEN Head(writes).cmd ELSE Command(e, i)) {
                    if (own > 0 /\ c.op \in LockingOps) { Unclaim(Head(writes), c); };
                    if (IsNumbered(c)) { RunNumbered(c); }
                    else if (IsQuery(c) \/ c.op = "refused") { Finish(Observed(table, rows, expiring, now, level, LogLast(ids), restore, c)); }
                    else if (c.op = "restore") {
                        if (MayRestore(table, rows, restore, c)) {
                            Restore(c, IF e.cmd.op = "_time" THEN e.cmd.ticket ELSE 0);
                            Finish(Number(restore.loaded));
                        } else { Finish(NotRestored(c)); };
                    } else if (restore.loading) { Finish(IF c.id = "" THEN Loading ELSE Unknown); }  \* it may be in the backup
                    else if (IsPlainSet(c)) { Put(c.key, c.args[1]); Finish(Ok); }
                    else if (ManagesSession(c)) { ManageSession(c); }
                    else if (c.op = "backupHold") { RunCut(c, own > 0); }
                    else { Execute(c); };
                    if (more > 0) { RunRiders(more); };
                };
            };
        };
    }

    \* An older design could not read the entries of a level that is given up, so all that have been applied go.
    macro ChangeLevel(change) {
        if (LevelAfter(level, change) # level) {
            level := LevelAfter(level, change);
            onceBytes := 0;
            for (i \in LogBase(ids) + 1..LogLast(ids)) { onceBytes := onceBytes + Remembered(LogAt(ids, i), replies[LogAt(ids, i)], level); };
        };
        if (change < 0) {
            if (level < SessionLevel) { EndSessions(); };
            mark := applied;
            CutLog();
            older := 0;
        };
    }

    macro Apply() {
        await applied # Hollow /\ applied < commit /\ onceBytes <= OnceBytes /\ level <= KnownTo(self) /\ ~holding;
        await reads = <<>> \/ Head(reads).index > applied;
        await later = <<>> \/ Head(later).index > applied;
        with (e = LogAt(log, applied + 1)) {
            await writes = <<>> \/ (Head(writes).index > applied /\ e.term = served);
            applied := applied + 1;
            kept := kept + EntryWeight(e);
            if (~slim /\ table = <<>>) { slim := TRUE; };
            if (e.cmd.op = "_letter") { RunLetter(e.cmd); }
            else if (e.cmd.op = "_trim") { RunTrim(e.cmd); }
            else if (e.cmd.op # "join") { RunEntry(e); }
            else {
                if (~sure /\ e.term = term /\ e.cmd.args[self] = FromInt(nonce)) { BecomeSure(); };
                if (e.cmd.key # "") { for (i \in LogBase(ids) + 1..ToInt(e.cmd.key)) { ForgetOldest(); }; };
                if (BeginsEra(log, baseTerm, applied)) { EndSessions(); };
                OpenOffice(e.cmd.id);
                ChangeLevel(e.cmd.ticket);
            };
            if (postingBytes > 0) { WrapParcels(); };
        };
    }

    macro Forget() {
        await onceBytes > OnceBytes;
        ForgetOldest();
    }

    macro ForgetOldest() {
        with (id = LogAt(ids, LogBase(ids) + 1)) {
            onceBytes := onceBytes - Remembered(id, replies[id], level);
            replies := Remove(replies, id);
            asked := Remove(asked, id);
            ids := LogDrop(ids, LogBase(ids) + 1);
        };
    }
}
*)
=============================================================================
