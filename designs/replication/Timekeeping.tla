---------------------------- MODULE Timekeeping -----------------------------
(* Where the time in an entry comes from. A leader polls its group's wall    *)
(* clocks, and notes the latest time that a majority of them has reached.    *)
(* It goes by its own clock only for a short while after that, and while the *)
(* clock is at most ClockSlack later. Otherwise requests that need the time  *)
(* wait for a new poll, and get its result. If the clocks that answer        *)
(* disagree, nothing is given a lifetime. So no minority of clocks can move  *)
(* the beginning or the end of one by more than ClockSlack.                  *)
(*                                                                           *)
(* A group without deadlines or letters reads no clock until a request needs one. *)
EXTENDS Agendas, Upgrade

SweepDelay == 0  \* milliseconds for which an idle group lets expired strings gather. instep.toml sets it.
MostRepeats == 1 \* how often a poll asks again before writes are refused for it. instep.toml sets it too.
NoStamp == -1

(* The latest time that a majority of some readings has reached, and the earliest that one has not passed. *)
Attained(readings) ==
    LET times == {readings[p] : p \in {q \in DOMAIN readings : Cardinality({r \in DOMAIN readings : readings[r] >= readings[q]}) >= Majority}}
    IN CHOOSE t \in times : \A other \in times : t >= other
Unpassed(readings) == 0 - Attained([p \in DOMAIN readings |-> 0 - readings[p]])

Trusted(own, vouched) == IF own >= vouched /\ own - vouched <= ClockSlack THEN own ELSE vouched

NeedsTime(c) == c.op \in TimedOps \/ (c.op = "restore" /\ c.key = "messages")
UsesTime(requests) == \E i \in 1..Len(requests) : LET op == requests[i].body.op IN op # GetOp /\ op # SetOp /\ NeedsTime(requests[i].body)

(*
--mpcal Timekeeping {
    part Timekeeping(ref wall[_], ref repoll, ref stale, ref pace)
    variables
        polls = 0, polledAt = 0,  \* how many have begun, and this node's reading for the last
        readings = <<>>,          \* the answers so far, while one is under way
        repeats = 0,              \* how often it has had to ask again
        vouched = 0,              \* the result of the last that ended,
        doubted = FALSE,          \* and whether its clocks disagreed
        parked = <<>>,            \* requests that wait for it, as if they were still in the port
        timed = 0,                \* the last entry that may set a deadline
        stamp = NoStamp;          \* only within a step: the time for its entries
    { either { EndPoll(); } or { Unpark(); } or { PollAgain(); } or { MeetDeadline(); }; }

    macro AskTheTime() {
        Restart(repoll);
        pulseCast := [to |-> Node \ DOMAIN readings, body |-> [type |-> "poll", from |-> self, term |-> term, lineage |-> lineage, round |-> polls]];
    }

    macro Poll(own) {
        polls := polls + 1;
        polledAt := own;
        readings := self :> own;
        repeats := 0;
        AskTheTime();
    }

    macro PollAgain() {
        await readings # <<>> /\ serving;
        await Expired(repoll);
        repeats := repeats + 1;
        AskTheTime();
    }

    macro OnPoll(m) {
        with (own = wall[self]) {
            pulse[m.from] := [type |-> "reading", from |-> self, term |-> term, lineage |-> lineage, round |-> m.round, time |-> own];
        };
    }

    macro OnReading(m) {
        if (readings # <<>> /\ m.round = polls) { readings := (m.from :> m.time) @@ readings; };
    }

    \* If the first answers disagree, the others show which is wrong. Without those, the earlier time counts, in doubt.
    \* But the answers to a poll that has taken long differ on right clocks too. Nor does it vouch for this node's clock.
    macro EndPoll() {
        await Cardinality(DOMAIN readings) >= Majority;
        if (Unpassed(readings) - Attained(readings) <= ClockSlack) {
            Vouch(FALSE);
            if (vouched - polledAt <= ClockSlack) { Restart(stale); };
        } else {
            await repeats >= IF UsesTime(parked) THEN MostRepeats ELSE 1;
            with (own = wall[self]) { if (own - polledAt > ClockSlack) { Poll(own); } else { Vouch(TRUE); }; };
        };
    }

    macro Vouch(isInDoubt) {
        vouched := Attained(readings);
        doubted := isInDoubt;
        readings := <<>>;
    }

    \* The one rule for requests and letters. They get a stamp from this node's clock, or else wait for the poll that begins here.
    macro StampOrPoll(own) {
        if (doubted \/ Trusted(own, vouched) # own \/ IsBacklogged(ringing, Max(own, now)) \/ Expired(stale)) { Poll(own); }
        else {
            stamp := Max(own, now);
            PollAhead(own);
        };
    }

    \* So that a busy group need not wait for one.
    macro PollAhead(own) {
        if (own - vouched > ClockSlack \div 2 /\ readings = <<>>) { Poll(own); };
    }

    \* What has waited for a poll came before it, so its result is never too early.
    macro StampAfterPoll() {
        with (own = wall[self], time = Max(Trusted(own, vouched), now)) {
            await restore.loading \/ ~IsBacklogged(ringing, time);
            stamp := time;
        };
    }

    \* A batch needs a stamp if time can bear on it. A clock that is known to be behind cannot rule that out.
    macro Date(requests) {
        with (usesTime = UsesTime(requests)) {
            if ((usesTime \/ timed > applied \/ expiring # {} \/ ringing # {}) /\ logLevel >= SessionLevel) {
                with (own = wall[self], time = Max(own, now)) {
                    if (usesTime \/ timed > applied \/ IsOverdue(expiring, time) \/ IsOverdue(ringing, time) \/ own < vouched) {
                        StampOrPoll(own);
                        if (stamp = NoStamp) { parked := parked \o SubSeq(requests, 1, Len(requests)); };  \* a copy, so that no batch need be kept
                    } else { PollAhead(own); };
                };
            };
        };
    }

    macro Unpark() {
        await parked # <<>> /\ readings = <<>>;
        AwaitRoom();
        StampAfterPoll();
        with (requests = parked) { TakeAll(requests, FALSE); };
        parked := <<>>;
    }

    \* With no request to bring the time, an entry has nothing else. A clock that is wrong can still say how long ago the last poll was.
    macro MeetDeadline() {
        await expiring # {} \/ ringing # {};
        AwaitRoom();
        await applied = LogLast(log) /\ logLevel >= SessionLevel /\ ~restore.loading;
        await Expired(pace);
        Restart(pace);
        with (own = wall[self], time = Max(Trusted(own, vouched), now), guess = vouched + own - polledAt) {
            if (IsOverdue(ringing, time) \/ IsOverdue(expiring, time - SweepDelay)) {
                stamp := time;
                Seal();
                stamp := NoStamp;
            } else {
                await readings = <<>>;
                await polls = 0 \/ own < polledAt \/ IsOverdue(ringing, guess) \/ IsOverdue(expiring, guess - SweepDelay);
                Poll(own);
            };
        };
    }
}
*)
=============================================================================
