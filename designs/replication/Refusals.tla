------------------------------ MODULE Refusals ------------------------------
(* What a node that does not serve tells its clients. MOVED means that a     *)
(* request will never take effect, so a write gets it only when that is      *)
(* certain.                                                                  *)
EXTENDS Entries

\* A deposed leader answers a refused write only after the writes ahead of it: if they get MOVED, so must it.
RefusalWaits(later, writes) ==
    Head(later).cmd.op = "refused" /\ writes # <<>> /\ Head(writes).index <= Head(later).index

(*
--mpcal Refusals {
    part Refusals(ref port[_], ref closed[_], ref patience)
    { either { Stall(); } or { DropRead(); } or { DropWrite(); } or { Refuse(); } or { Close(); }; }

    \* "Never applied" sticks to a connection, or a resent pipeline could run out of order.
    macro Redirect(r) {
        Respond(r, Moved(leader));
        if (r.conn \in DOMAIN conns) { conns[r.conn] := Barred; };
    }

    \* This answer shows that a write is in the log. Other nodes could still elect a leader that lacks it, unless they are
    \* too few. Then only a crash could undo the write, so the answer waits for the flush.
    macro Abandon(q) {
        with (answer = IF IsQuery(q.cmd) THEN Interrupted ELSE Unknown) {
            if (Majority < Replicas) { Respond(q, answer); }
            else { port[self] := [conn |-> q.conn, seq |-> q.seq, body |-> answer]; };
        };
    }

    macro Stall() {
        await serving /\ ~resting;
        await Expired(patience);
        serving := FALSE;
    }

    \* A client resends a redirected read, so one with a write behind it gets a plain error.
    macro DropFirst(queue) {
        with (q = Head(queue)) {
            if (q.conn \in DOMAIN conns /\ conns[q.conn] > q.index) { Abandon(q); } else { Redirect(q); };
        };
        queue := Tail(queue);
    }

    macro DropRead() {
        await ~serving /\ (reads # <<>> \/ (later # <<>> /\ ~RefusalWaits(later, writes)));
        if (reads # <<>>) { DropFirst(reads); } else { DropFirst(later); };
    }

    macro DropRequest(q, isLost) {
        if (isLost) { Redirect(q); } else { Abandon(q); };
    }

    \* An entry's requests are dropped together, since RunEntry needs all of them or none.
    macro DropEntry(isLost) {
        for (i \in 1..WaitingFor(writes, Head(writes).index)) {
            with (q = Head(writes)) {
                DropRequest(q, isLost);
                Unclaim(q, q.cmd);
                for (k \in 1..q.more) {
                    with (rider = [conn |-> Head(riders).conn, seq |-> Head(riders).seq, cmd |-> Head(riders).body]) { DropRequest(rider, isLost); };
                    riders := Tail(riders);
                };
            };
            writes := Tail(writes);
        };
    }

    macro DropWrite() {
        await ~serving /\ reads = <<>> /\ writes # <<>> /\ (later = <<>> \/ RefusalWaits(later, writes));
        with (w = Head(writes)) {
            if (w.index <= applied \/ applied = Hollow) { DropEntry(FALSE); }
            else if (AreLost(log, applied, commit, served)) { DropEntry(TRUE); }
            else { await Expired(patience); DropEntry(FALSE); };
        };
    }

    macro TurnAway(r) {
        conns := (r.conn :> Barred) @@ conns;
        Respond(r, Moved(IF leader = self THEN 0 ELSE leader));
    }

    \* Without a leader to point to, requests wait in the port while there is patience.
    macro Refuse() {
        await ~serving /\ reads = <<>> /\ later = <<>>;
        if (leader = 0 \/ leader = self) { await Expired(patience); };
        if (deferred # <<>>) {
            for (i \in 1..Len(deferred)) { with (r = deferred[i]) { TurnAway(r); }; };
            ClearDeferred();
        } else if (parked = <<>>) { with (r = port[self]) { GivePageOrTurnAway(r); }; }
        else {
            with (r = Head(parked)) { TurnAway(r); };
            parked := Tail(parked);
        };
    }

    macro Close() {
        await parked = <<>>;
        with (c = closed[self]) {
            conns := Remove(conns, c);
            if (c \in halted) {
                for (i \in 1..Len(deferred)) { with (r = deferred[i]) { if (r.conn = c) { Respond(r, StillLocked); }; }; };
                deferred := SelectSeq(deferred, LAMBDA r : r.conn # c);
                halted := halted \ {c};
            };
            if (c = backup.conn) { EndOwnBackup(); };
        };
    }
}
*)
=============================================================================
