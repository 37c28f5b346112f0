----------------------------- MODULE Snapshots ------------------------------
(* A follower that is behind gets the entries that it lacks or, if they are  *)
(* gone, the leader's table.                                                 *)
EXTENDS Entries, Storing

(* How far a snapshot has come: i of its n buckets have arrived, and so have  *)
(* the writes up to index `at`. The leader of `term` is sending it.           *)
NoCursor == [term |-> 0, at |-> 0, i |-> 0, n |-> 0]

(* The last index, from i up to limit, that fits in this much room. The stride doubles, to keep the recursion shallow. *)
RECURSIVE Fit(_, _, _, _, _, _)
Fit(log, left, i, limit, room, stride) ==
    IF i >= limit \/ stride = 0 THEN i
    ELSE LET j == Min(i + stride, limit)
             cost == Cost(log, left, i + 1, j)
         IN IF cost <= room THEN Fit(log, left, j, limit, room - cost, 2 * stride)
            ELSE Fit(log, left, i, limit, room, (j - i) \div 2)

(* The end of a message that brings a follower forward from index i. It has at least one entry, if there is one. *)
Reach(log, left, i, limit) == Max(Fit(log, left, i, limit, CatchUpBytes, 1), Min(i + 1, limit))

StateBytes(s) == Size(s.strings) + Size(s.rows)

(* A leader takes over an earlier leader's snapshot only if all its pieces were of one committed index. That is so *)
(* when the group needs the follower, and commits nothing. The follower's commit index is that of the first piece. *)
Inherited(c, commit, term) == IF c.term = term \/ (c.at = commit /\ c.term \div EraTerms = term \div EraTerms) THEN c ELSE NoCursor

(* Where a leader goes on with a snapshot. It starts again if it has dropped the *)
(* entries that the cursor needs, or if the next piece could be too large.       *)
Resume(c, term, log, left, applied) ==
    IF /\ (c.term = term \/ c.at = applied) /\ c.at >= LogBase(log)
       /\ StateBytes(left) < 8 * c.n * PieceBytes
       /\ Cost(log, left, c.at + 1, Min(c.at + 1, applied)) <= MaxReplyBytes
    THEN c
    ELSE [term |-> term, at |-> applied, i |-> 0, n |-> StateBytes(left) \div PieceBytes + 1]

NextBucket(t, c) == IF c.i < c.n THEN Bucket(t, c.i, c.n) ELSE <<>>

(* The writers' credit after a piece. They get none while commands that leave more than they carry are still to be covered. *)
Earned(surcharge) == (1 - Min(surcharge, 1)) * WindowBytes - surcharge

(*
--mpcal Snapshots {
    part Snapshots(ref reserve)
    variables
        cursor = NoCursor,                    \* of the snapshot that this node is taking
        cursors = [p \in Node |-> NoCursor],  \* of those that it is sending
        \* For the sake of each follower: for so many more beats, only so many bytes may be replicated.
        brake = Zeros, credit = Zeros;
    { CatchUp(); }

    macro AskForPiece(m) {
        net[m.from] := [type |-> "more", from |-> self, term |-> term, lineage |-> lineage, try |-> m.try,
                        commit |-> commit, cursor |-> cursor];
    }

    \* A snapshot is read from the live table, so the leader keeps no copy, and no log for long.
    \* Each piece has the next bucket, and the present values that writes since the last piece
    \* have left. Once it has all buckets and all writes, the follower has the table at `applied`.
    \* Writers earn a window of credit for each piece, so that they cannot outrun it.
    macro SendPiece(p) {
        named[p] := 0;  \* the snapshot may pass over the entry that names p
        with (c = Resume(cursors[p], term, log, Remains(table, rows, changes), applied),
              last = Reach(log, Remains(table, rows, changes), c.at, applied),
              written = UNION {LeftByEntry(table, LogAt(log, i)) \cup Noted(changes, i, "strings") : i \in c.at + 1..last},
              writtenRows = UNION {Noted(changes, i, "rows") : i \in c.at + 1..last}) {
            early[p] := [type |-> IF turns + Size(rows) + now = 0 THEN "piece" ELSE "sessionPiece",
                         from |-> self, term |-> term, lineage |-> lineage, try |-> tries,
                         index |-> applied, logTerm |-> TermAt(log, baseTerm, applied), cursor |-> c, last |-> last,
                         part |-> NextBucket(table, c), changed |-> Present(table, written), gone |-> Absent(table, written),
                         rowPart |-> NextBucket(rows, c), changedRows |-> Present(rows, writtenRows), goneRows |-> Absent(rows, writtenRows),
                         once |-> IF c.i + 1 >= c.n /\ last = applied
                                  THEN <<[replies |-> replies, asked |-> asked, ids |-> ids, bytes |-> onceBytes,
                                          sessions |-> sessions, turns |-> turns, noteBytes |-> noteBytes,
                                          level |-> level, restore |-> restore, now |-> now]>>
                                  ELSE <<>>];
            cursors[p] := c;
            credit[p] := Earned(Surcharge(log, Remains(table, rows, changes), last + 1, applied));
        };
        brake[p] := DeadBeats;
        lastPiece := applied;
    }

    \* A follower that is out of step gets one batch or piece for each answer.
    macro CatchUp() {
        await role = "leader";
        with (p \in due) {
            due := due \ {p};
            tries := tries + 1;
            lastTry[p] := tries;
            if (next[p] < LogBase(log)) { SendPiece(p); }
            else {
                with (prev = Min(next[p], sent.index), last = Reach(log, NoRemains, prev, sent.index)) {
                    SendEntries({p}, prev, last);
                    if (last = sent.index) {
                        inStep := inStep \cup {p};
                        brake[p] := 0;
                    } else {
                        \* Under pressure the log is short, and the follower must not fall off its end.
                        brake[p] := Min(pressure, 1) * DeadBeats;
                        credit[p] := WindowBytes;
                    };
                };
            };
        };
    }

    \* The node forgets its entries, and takes the leader's word for what is committed.
    macro SkipTo(index, itsTerm) {
        log := NewLog(index);
        baseTerm := itsTerm;
        commit := index;
        mark := index;
        older := 0;
        kept := 0;
        changes := <<>>;
        changedAt := <<>>;
    }

    macro BecomeHollow(index, itsTerm, c) {
        SkipTo(index, itsTerm);
        applied := Hollow;
        table := <<>>;
        rows := <<>>;
        expiring := {};
        ringing := {};
        locked := {};
        failures := 0;
        BreakPromises(DOMAIN promised);  \* it will miss their ends, and a token may be used again
        slim := TRUE;
        ids := NewLog(0);
        replies := <<>>;
        asked := <<>>;
        onceBytes := 0;
        EndSessions();
        EndBackup();
        cursor := c;
    }

    \* What this node took for committed was given up by `trust` without it. Its table cannot be undone, so it needs the leader's.
    macro GiveUpHistory(m) {
        BecomeHollow(0, 0, NoCursor);
        AskForPiece(m);
    }

    macro Install(m) {
        SkipTo(m.index, m.logTerm);
        applied := m.index;
        replies := m.once[1].replies;
        asked := m.once[1].asked;
        ids := m.once[1].ids;
        onceBytes := m.once[1].bytes;
        sessions := m.once[1].sessions;
        turns := m.once[1].turns;
        noteBytes := m.once[1].noteBytes;
        level := m.once[1].level;
        restore := m.once[1].restore;
        now := m.once[1].now;
        cursor := NoCursor;
    }

    \* All rows of a snapshot go through here, so that the indexes follow them.
    macro TakeRows(put, dropped) {
        RescheduleAll(put, dropped);
        locked := (locked \cup LocksAmong(DOMAIN put)) \ LocksAmong(dropped);
        CountFailures(DOMAIN put);
        rows := put @@ rows;
        rows := RemoveAll(rows, dropped);
    }

    macro TakeChanges(m) {
        table := m.changed @@ table;
        slim := slim /\ IsSlim(m.changed);
        table := RemoveAll(table, m.gone);
        TakeRows(m.changedRows, m.goneRows);
        cursor.at := m.last;
    }

    \* A node that lacks a committed entry cannot be elected, and a majority has all that it has.
    \* So it drops its table as the snapshot begins, and never holds two.
    \* It takes no piece until its lost writes have all got MOVED, because only its log shows that they are lost.
    \* A store that is just full must be able to replace a disk, so a snapshot may use some of the memory that is kept in reserve.
    \* Beyond that the node leaves the bucket, and asks for it again at the next beat. It takes the changes, so deleting keys makes room.
    macro OnPiece(m) {
        HearLeader(m);
        if (applied # Hollow /\ m.index <= commit) { AckCommitted(m, FALSE); }
        else if (applied # Hollow /\ HasEntry(log, baseTerm, m.index, m.logTerm)) { Ack(m, TRUE, m.index); }
        else if (m.index >= commit /\ (writes = <<>> \/ ~AreLost(log, applied, commit, served))) {
            if (m.cursor.i = 0) { BecomeHollow(m.index, m.logTerm, m.cursor); };
            if (m.cursor # cursor) { AskForPiece(m); }
            else if (reserve = MemoryFull) { TakeChanges(m); }
            else {
                table := m.part @@ table;
                slim := slim /\ IsSlim(m.part);
                TakeRows(m.rowPart, {});
                TakeChanges(m);
                if (m.once # <<>>) { Install(m); Ack(m, TRUE, m.index); }
                else {
                    cursor.i := Min(cursor.i + 1, cursor.n);
                    AskForPiece(m);
                };
            };
        };
    }

    \* A hollow node takes no snapshot from before its commit index, so a new leader must first apply that far.
    macro OnMore(m) {
        if (role = "leader") {
            match[m.from] := 0;
            if (m.commit > commit /\ m.commit <= sent.index) { commit := m.commit; };
            Retry(m, Hollow, Inherited(m.cursor, m.commit, term));
        };
    }
}
*)
=============================================================================
