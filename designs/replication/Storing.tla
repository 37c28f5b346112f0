------------------------------- MODULE Storing ------------------------------
(* A node's copy of the machine's state, and how commands change it.         *)
EXTENDS Agendas

Present(t, keys) == [k \in {x \in keys : x \in DOMAIN t} |-> t[k]]
Absent(t, keys) == {k \in keys : k \notin DOMAIN t}

(*
--mpcal Storing {
    part Storing()
    variables
        \* The strings. The log makes them safe, so they force no flush.
        table = <<>>,       \* @lazy @type: Bytes -> Bytes;
        rows = <<>>,        \* @lazy @type: Bytes -> Bytes;
        \* No value in the table is larger than BulkyBytes, so Take need not look up the size of a reply.
        slim = FALSE,       \* @lazy
        \* How many different messages and alarms have failed: the rows of FailureTable, which nothing drops.
        failures = 0,       \* @status

        \* A snapshot can go on for as long as the log has the entries behind its last piece. Meanwhile,
        \* `changes` has, for each entry, the keys that its effects were the last to change. `changedAt` is its inverse.
        lastPiece = -1, changedAt = <<>>,
        changes = <<>>;     \* @bounded

    macro NoteSize(value) {
        if (Size(value) > BulkyBytes) { slim := FALSE; };
    }

    macro DropExpiry(key) {
        with (persist = Persist(key)) { if (persist.key \in DOMAIN rows) { RowEffect(persist); }; };
    }

    \* What SetOp does.
    macro Put(key, value) {
        NoteSize(value);
        table := (key :> value) @@ table;
        if (expiring # {}) { DropExpiry(key); };
    }

    macro PerformFrom(c, pair) {
        for (j \in pair..Words(c) \div 2) { Put(Word(c, 2 * j - 1), c.args[2 * j - 1]); };
    }

    macro NoteChange(place) {
        if (place \in DOMAIN changedAt) { changes[changedAt[place]] := @ \ {place}; };
        if (applied \notin DOMAIN changes) { changes := (applied :> {}) @@ changes; };
        changes[applied] := @ \cup {place};
        changedAt := (place :> applied) @@ changedAt;
    }

    macro ForgetChanges(upTo) {
        with (past = {i \in DOMAIN changes : i <= upTo}) {
            changedAt := RemoveAll(changedAt, UNION {changes[i] : i \in past});
            changes := RemoveAll(changes, past);
        };
    }

    macro NoteEffect(e) {
        if (lastPiece >= LogBase(log)) { with (target = [space |-> e.space, key |-> e.key]) { NoteChange(target); }; };
    }

    \* Rows are about to be put at these places.
    macro CountFailures(places) {
        failures := failures + Cardinality(Absent(rows, FailuresAmong(places)));
    }

    macro RowEffect(e) {
        NoteEffect(e);
        if (backup.pages > 0) { Preserve(rows, savedRows, addedRows, {e.key}); };
        with (name = TableOf(e.key)) {
            if (name = ExpiryTable) { Reschedule(expiring, e); } else if (name = AlarmTable) { Reschedule(ringing, e); }
            else if (name = LockTable) { NoteLock(e); } else if (name = FailureTable) { CountFailures({e.key}); };
        };
        if (e.kind = "put") { rows := (e.key :> e.value) @@ rows; } else { rows := Remove(rows, e.key); };
    }

    macro StringEffect(e) {
        NoteEffect(e);
        if (backup.pages > 0) { Preserve(table, saved, added, {e.key}); };
        if (expiring # {}) {
            if (e.kind = "drop" \/ (~restore.loading /\ IsOverdue(expiring, now) /\ HasLapsed(MachineState(table, rows, now), e.key))) {
                DropExpiry(e.key);
            };
        };
        if (e.kind = "put") { NoteSize(e.value); table := (e.key :> e.value) @@ table; } else { table := Remove(table, e.key); };
    }

    \* All that an entry changes goes through here, but for the pairs that it carries.
    \* Reads see what the leader has applied, so no other node may tell a client of a result.
    macro Effect(e) {
        if (e.space = "rows") { RowEffect(e); }
        else if (e.space = "strings") { StringEffect(e); }
        else if (e.space = "mail") { Post(e); }
        else {
            ForgetLate(e.key);
            if (e.key \in DOMAIN promised) { with (outcome = IF serving THEN ResolvedTo(e) ELSE Unknown) { Fulfil(e.key, outcome); }; };
        };
    }
}
*)
=============================================================================
