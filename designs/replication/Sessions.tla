------------------------------ MODULE Sessions ------------------------------
(* A client opens a session, and numbers its writes. A write runs only if    *)
(* its number is above all that the session has used. So however often they  *)
(* are resent, the writes run at most once each, and in the order of their   *)
(* numbers. A number that comes again gets its first reply, until the client *)
(* settles it.                                                               *)
(*                                                                           *)
(* All of that is decided as an entry is applied. A leader logs a numbered   *)
(* write without looking at its session, and logs its refusal too.           *)
EXTENDS Group, Upgrade

MostSessions == 2   \* that a group keeps. instep.toml sets it,
NoteBytes == 1000   \* and what the replies of all of them may take

NoSession == Failure("NOSESSION the session is not open: an earlier attempt may have taken effect")
Dropped   == Failure("FORGOTTEN the number is settled: an earlier attempt may have taken effect")
Skipped   == Failure("SKIPPED the write was not run: a later number of its session came first")

(* A numbered write has its session for an id, and minus its number for a ticket. *)
IsNumbered(c) == c.ticket < 0
NumberOf(c) == 0 - c.ticket

(* These two have the session as their first argument. The "_" leaves the plain words to added commands. *)
ManagesSession(c) == c.op \in {"_session", "_settle"}

(* A session has used the numbers up to `last`, and its client will not ask again for those up to `settled`. Those *)
(* between have the reply Ok, but for its `notes`: each is [first, last, reply], and they are in order.            *)
NewNumbering == [last |-> 0, settled |-> 0, notes |-> <<>>, bytes |-> 0, turn |-> 0]
NoteWeight(reply) == 128 + Size(reply.text)

(* How many notes end at or before the number n. The answer is in lo..hi. *)
RECURSIVE NotesUpTo(_, _, _, _)
NotesUpTo(notes, n, lo, hi) ==
    LET middle == (lo + hi + 1) \div 2
    IN IF lo = hi THEN lo
       ELSE IF notes[middle].last <= n THEN NotesUpTo(notes, n, middle, hi)
       ELSE NotesUpTo(notes, n, lo, middle - 1)

(* What a number gets that session s has used. *)
Recalled(s, n) ==
    LET i == NotesUpTo(s.notes, n - 1, 0, Len(s.notes)) + 1
    IN IF n <= s.settled THEN Dropped
       ELSE IF i <= Len(s.notes) /\ s.notes[i].first <= n THEN s.notes[i].reply
       ELSE Ok

(* <<turn, name>> for each of some sessions, the stalest first. *)
ByTurn(sessions, names) == InOrder({<<sessions[name].turn, name>> : name \in names})

(*
--mpcal Sessions {
    part Sessions()
    variables
        \* @type: Bytes -> {last: Int, settled: Int, notes: Seq({first: Int, last: Int, reply: $reply}), bytes: Int, turn: Int};
        sessions = <<>>,    \* @lazy @bounded
        \* How often any session has been opened or settled. Each keeps the last such turn of its own.
        turns = 0,          \* @lazy
        noteBytes = 0;      \* @lazy

    \* After `trust` or a restore, the group may lack writes that have run. So no earlier session may go on.
    macro EndSessions() {
        sessions := <<>>;
        turns := 0;
        noteBytes := 0;
    }

    macro Settle(name, n) {
        for (k \in 1..NotesUpTo(sessions[name].notes, n, 0, Len(sessions[name].notes))) {
            with (freed = NoteWeight(Head(sessions[name].notes).reply)) {
                sessions[name].bytes := sessions[name].bytes - freed;
                noteBytes := noteBytes - freed;
            };
            sessions[name].notes := Tail(sessions[name].notes);
        };
        sessions[name].settled := Max(sessions[name].settled, n);
        sessions[name].last := Max(sessions[name].last, n);
    }

    \* A client that has died never settles its last replies, so the stalest sessions lose theirs first.
    \* But one that takes over half of the room goes before those.
    macro MakeRoom() {
        with (greedy = {s \in DOMAIN sessions : HasFixes(level) /\ 2 * sessions[s].bytes > NoteBytes},
              order = ByTurn(sessions, greedy) \o ByTurn(sessions, {s \in DOMAIN sessions : sessions[s].notes # <<>> /\ s \notin greedy})) {
            for (place \in 1..Len(order)) {
                with (stale = order[place][2], noted = sessions[stale].notes[Len(sessions[stale].notes)].last) {
                    if (noteBytes > NoteBytes) { Settle(stale, noted); };
                };
            };
        };
    }

    macro AddNote(name, from, to, answer) {
        sessions[name].notes := Append(sessions[name].notes, [first |-> from, last |-> to, reply |-> answer]);
        sessions[name].bytes := sessions[name].bytes + NoteWeight(answer);
        noteBytes := noteBytes + NoteWeight(answer);
        if (noteBytes > NoteBytes) { MakeRoom(); };
    }

    macro KeepReply(c, answer) {
        if (answer # Ok) { AddNote(c.id, NumberOf(c), NumberOf(c), answer); };
    }

    \* Sorting the sessions takes milliseconds, so a full group ends a sixteenth of them at once.
    macro OpenSession(name) {
        if (Cardinality(DOMAIN sessions) >= MostSessions) {
            with (order = ByTurn(sessions, DOMAIN sessions)) {
                for (place \in 1..Max(MostSessions \div 16, 1)) {
                    noteBytes := noteBytes - sessions[order[place][2]].bytes;
                    sessions := Remove(sessions, order[place][2]);
                };
            };
        };
        sessions := (name :> NewNumbering) @@ sessions;
    }

    macro ManageSession(c) {
        with (name = c.args[1]) {
            if (c.op = "_session" /\ name \notin DOMAIN sessions) { OpenSession(name); };
            if (name \notin DOMAIN sessions) { Finish(NoSession); }
            else {
                if (c.op = "_settle") { Settle(name, ToInt(c.args[2])); };
                turns := turns + 1;
                sessions[name].turn := turns;
                Finish(Ok);
            };
        };
    }

    \* In an entry, one command may stand for Span(c) writes with consecutive numbers, each of which is answered Ok.
    macro RunNumbered(c) {
        if (c.id \notin DOMAIN sessions) { Finish(NoSession); }
        else {
            with (used = sessions[c.id].last, prior = NumberOf(c) - 1, final = prior + Span(c)) {
                if (final <= used) { Finish(Recalled(sessions[c.id], final)); }
                else {
                    if (prior > used) { AddNote(c.id, used + 1, prior, Skipped); };
                    sessions[c.id].last := final;
                    if (Span(c) > 1) { PerformFrom(c, Max(used - prior, 0) + 1); }
                    else if (c.op = "refused") { KeepReply(c, Failure(c.args[1])); Finish(Failure(c.args[1])); }
                    else { Perform(c); };
                };
            };
        };
    }
}
*)
=============================================================================
