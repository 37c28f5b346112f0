------------------------------- MODULE Posting ------------------------------
(* Messages between groups. Each replica puts parcels in the outbox as it    *)
(* applies an entry. The leader sends them, with one letter under way to     *)
(* each group. That group's leader logs the letter, and answers with a       *)
(* receipt once it has run. Now and then an entry trims the outbox.          *)
(*                                                                           *)
(* A group that has nothing unconfirmed sends nothing and runs no timer.     *)
EXTENDS Entries, Timekeeping

LetterBytes == 1000  \* about the most in a parcel or a letter. instep.toml sets it.

Chore(op, key, args) == [op |-> op, key |-> key, args |-> args, id |-> "", ticket |-> 0]

(* A message that this group cannot run yet stays with its sender. *)
AreRunnable(messages, level) ==
    \A i \in 1..Len(messages) : \E op \in MessageOps : op = Unpack(messages[i])[1] /\ ~IsDisabled(Chore(op, "", <<>>), level)

(* A letter's ticket is 1 if its group was refusing writes for lack of room. A machine may then turn a message back. *)
LetterChore(g, parcels, isFull) == [Chore("_letter", PackInt(g), parcels) EXCEPT !.ticket = IF isFull THEN 1 ELSE 0]
LackingFor(c, level) == IF c.ticket = 1 /\ HasFixes(level) THEN Lacking(level) \cup {"_room"} ELSE Lacking(level)

(*
--mpcal Posting {
    part Posting(ref mail, ref owner[_], ref resend)
    variables
        sends = MessageOps # {},  \* @status

        \* Only within Apply: the entry's messages for each group, and their size.
        posting = <<>>,     \* @type: Int -> Seq(Bytes);
        postingBytes = 0,

        \* A leader's, since the last join entry. For each group, the last parcel that it has confirmed.
        receipts = <<>>,    \* @type: Int -> Int;
        \* Groups that may be due a letter, that have one under way, and that have had it for a whole period.
        toWrite = {}, flying = {}, aged = {},
        untrimmed = {},     \* groups whose receipts no entry has yet
        filed = {},         \* groups whose letter waits in the log, or
        undated = <<>>;     \* here, for a poll of the clocks
    { either { ReadLetter(); } or { DateLetters(); } or { Dispatch(); } or { Remind(); }; }

    macro RowEffects(made) {
        with (all = made) { for (each \in 1..Len(all)) { with (change = all[each]) { RowEffect(change); }; }; };
    }

    macro Post(e) {
        with (g = owner[ClusterSlot(e.key)]) {
            if (g \notin DOMAIN posting) { posting := (g :> <<>>) @@ posting; };
            posting[g] := Append(@, e.value);
        };
        postingBytes := postingBytes + Size(e.value);
        if (postingBytes >= LetterBytes) { WrapParcels(); };
    }

    macro WrapParcels() {
        with (groups = InOrder(DOMAIN posting)) {
            for (to \in 1..Len(groups)) { RowEffects(Posted(rows, groups[to], posting[groups[to]])); };
        };
        toWrite := toWrite \cup (DOMAIN posting \ flying);
        posting := <<>>;
        postingBytes := 0;
    }

    \* A leader serves only once it has applied a join entry of its own, so it starts from what the log says.
    macro OpenOffice(incarnation) {
        RowEffects(Reborn(rows, incarnation));
        toWrite := 0..Office(rows).reach - 1;
        receipts := <<>>;
        flying := {};
        aged := {};
        untrimmed := {};
        filed := {};
        undated := <<>>;
    }

    \* A letter that is sent again has one parcel, so a group that is down or slow is not flooded.
    macro Dispatch() {
        await toWrite # {} /\ serving;
        with (g = CHOOSE any \in toWrite : TRUE, route = Route(rows, g), done = Max(route.trimmed, ValueOr(receipts, g, 0))) {
            toWrite := toWrite \ {g};
            if (done < route.last) {
                mail := [to |-> g, body |-> Pack(<<"">> \o ParcelsAfter(rows, g, done, IF g \in aged THEN 0 ELSE LetterBytes))];
                flying := flying \cup {g};
            } else { flying := flying \ {g}; };
        };
    }

    \* A letter's first word is a receipt, or is empty and followed by parcels.
    macro ReadLetter() {
        with (letter = mail, g = letter.from, receipt = Unpack(letter.body)[1]) {
            if (serving /\ logLevel >= SessionLevel) {
                if (receipt = "") { with (parcels = Tail(Unpack(letter.body))) { FileLetter(g, parcels); }; }
                else if (Confirms(rows, g, receipt) /\ NumberOn(receipt) > ValueOr(receipts, g, 0)) {
                    receipts := (g :> NumberOn(receipt)) @@ receipts;
                    untrimmed := untrimmed \cup {g};
                    toWrite := toWrite \cup {g};
                    flying := flying \ {g};
                    aged := aged \ {g};
                };
            };
        };
    }

    macro LogChore(chore) {
        with (c = chore) {
            log := LogAppend(log, [term |-> term, cmd |-> c]);
            unsent := unsent + Weight(c);
        };
    }

    \* Letters are taken for longer than writes are. Otherwise two groups whose outboxes fill their memory would wait for each other.
    macro FileLetter(g, parcels) {
        with (room = reserve) {
            if (g \notin filed /\ room # MemoryFull /\ \A i \in 1..Len(parcels) : AreRunnable(MessagesIn(parcels[i]), logLevel)) {
                AwaitRoom();
                filed := filed \cup {g};
                with (chore = LetterChore(g, parcels, pressure = MemoryFull \/ crowded # {}), own = wall[self]) {
                    StampOrPoll(own);
                    if (stamp = NoStamp) { undated := Append(undated, chore); } else { LogLetter(chore); };
                };
            };
        };
    }

    \* Any message may meet a deadline that has passed, so every letter has a time.
    macro LogLetter(letterChore) {
        LogChore(Stamp(stamp, FALSE));
        stamp := NoStamp;
        LogChore(letterChore);
        bulky := LogLast(log);
        timed := LogLast(log);
    }

    \* A letter cannot be refused, so it waits until the clocks agree.
    macro DateLetters() {
        await undated # <<>> /\ readings = <<>>;
        AwaitRoom();
        await joined <= applied;  \* or the level may be about to fall
        if (doubted) {
            await parked = <<>>;
            with (own = wall[self]) { Poll(own); };
        } else {
            StampAfterPoll();
            LogLetter(Head(undated));
            undated := Tail(undated);
        };
    }

    macro Remind() {
        await (flying # {} \/ untrimmed # {}) /\ serving;
        await Expired(resend);
        Restart(resend);
        toWrite := toWrite \cup aged;
        aged := flying;
        if (untrimmed # {}) {
            AwaitRoom();
            with (groups = InOrder(untrimmed)) {
                LogChore(Chore("_trim", "", [i \in 1..Len(groups) |-> Pack(<<PackInt(groups[i]), PackInt(receipts[groups[i]])>>)]));
            };
            untrimmed := {};
        };
    }

    macro RunMessage(message, missing) {
        with (command = CommandIn(message, MessageOps)) {
            SweepNamed(command);
            with (effects = Arrived(StateLacking(table, rows, now, missing), message)) {
                FollowLate(command.args, effects);
                for (nth \in 1..Len(effects)) { with (effect = effects[nth]) { Effect(effect); }; };
            };
        };
    }

    \* A restore's own messages come first.
    macro RunLetter(c) {
        with (g = UnpackInt(c.key)) {
            filed := filed \ {g};
            if (~restore.loading) {
                for (p \in 1..Len(c.args)) {
                    if (IsFresh(rows, g, c.args[p])) {
                        RowEffects(Unwrapped(rows, g, c.args[p]));
                        with (messages = MessagesIn(c.args[p])) { for (m \in 1..Len(messages)) { RunMessage(messages[m], LackingFor(c, level)); }; };
                    };
                };
                if (serving) { mail := [to |-> g, body |-> Pack(<<ReceiptFor(c.args[Len(c.args)])>>)]; };
            };
        };
    }

    macro RunTrim(c) {
        for (p \in 1..Len(c.args)) { RowEffects(Trimmed(rows, UnpackInt(Unpack(c.args[p])[1]), UnpackInt(Unpack(c.args[p])[2]))); };
    }
}
*)
=============================================================================
