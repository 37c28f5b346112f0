------------------------------ MODULE Replica -------------------------------
(* One group of a replicated service: a log in the manner of Raft,           *)
(* with pre-vote, reads confirmed by a majority, snapshots, request          *)
(* ids, and a rule for nodes that come back with an old or empty disk.       *)
(* docs/protocol.md explains it.                                             *)
(*                                                                           *)
(* Each module that this one extends has one subject. Here a node is put     *)
(* together from them, and given a world to be checked in.                   *)
EXTENDS Roles, Voting, Failover, Intake, Replication, Applying, Rounds, Reading, Snapshots, Compaction, Refusals, Upgrade, Backup,
        Laggards, Sessions, Storing, Posting, Locking, Agendas, Timekeeping, Environment, Sweeps, Resending

(* Bounds of the model: how often each timer fires. Bounds.tla has the others. *)
CONSTANTS Elections, Beats, Impatience, Settlings
Pressures == 0  \* and how often a node may find its memory short
Shortages == 0  \* or its reserve of memory
Overlaps == 0   \* and start a round before the last is confirmed
Reminders == 0  \* and send its letters again
Wearies == 0    \* and tire of waiting for locks
Repolls == 0    \* and ask for the time again
Stales == 0     \* and find its last poll too old

(*
--mpcal Replica {
    macro Listen() {
        with (m = pulses[self]) {
            if (m.term >= term /\ ~IsForeign(m, term, lineage)) {
                if (ShowsRun(m, term, lineage, sure)) { MissTrust(m); }
                else if (m.term > term) { Follow(m.term); };
                if (m.type = "probe") { OnProbe(m); }
                else if (m.type = "confirm") { OnConfirm(m); }
                else if (m.type \in {"beat", "rest"}) { OnBeat(m); }
                else if (m.type = "poll") { OnPoll(m); }
                else if (m.type = "reading") { OnReading(m); }
                else { OnReport(m); };
            };
        };
    }

    macro Receive() {
        with (m = net[self]) {
            if (IsForeign(m, term, lineage)) { skip; }
            else {
                if (ShowsRun(m, term, lineage, sure)) { MissTrust(m); };
                if (m.type = "canvass") { OnCanvass(m); }
                else if (m.type = "bid") { OnBid(m); }
                else if (m.type = "support") { OnSupport(m); }
                else if (m.type = "ask") { OnAsk(m); }
                else if (m.term < term) {
                    if (m.type = "append") { Ack(m, FALSE, commit); };
                } else {
                    if (m.term > term) { Follow(m.term); };
                    if (m.type = "append") { OnAppend(m); }
                    else if (m.type = "ack") { OnAck(m); }
                    else if (m.type = "vote") { OnVote(m); }
                    else if (m.type \in PieceTypes) { OnPiece(m); }
                    else if (m.type = "more") { OnMore(m); }
                    else if (m.type = "takeover" /\ applied # Hollow) { ForgetLeader(); Campaign(); };
                };
            };
        };
    }

    \* "trust" is the operator's word that this disk is good enough from term n on. "move" gives the lead to node n.
    \* "sick" and "well" say whether n's machine is much slower than the others, so that nobody should wait for it.
    \* "disks" says that at most n disks of the group may have gone back at once.
    \* A move would void the whole of a backup, so one that only balances the load waits until the group has been read.
    macro Obey() {
        with (o = orders[self]) {
            if (o.body.op = "drain") { draining := TRUE; }
            else if (o.body.op = "trust") { Trust(o.body.n, o.body.lineage); }
            else if (o.body.op = "limit") { limit := o.body.n; }
            else if (o.body.op = "disks") { spared := Spared(o.body.n); }
            else if (o.body.op = "sick") { sick := sick \cup {o.body.n}; }
            else if (o.body.op = "well") { sick := sick \ {o.body.n}; }
            else if (o.body.op = "move" /\ role = "leader" /\ heir = 0 /\ o.body.n \in inStep) {
                if (nonces[o.body.n] = 0 /\ silent[o.body.n] <= 1 /\ (backup.pages = 0 \/ self \in sick)) { NameHeir(o.body.n); };
            };
            orders[self] := [conn |-> o.conn, seq |-> o.seq, body |-> o.body.op \in {"drain", "trust", "limit", "disks", "move", "sick", "well"}];
        };
    }

    archetype Replica(ref net[_], ref early[_], ref cast, ref earlyCast, ref pulses[_], ref orders[_])
    includes Roles, Voting, Failover, Intake, Replication, Applying, Rounds, Reading, Snapshots, Compaction, Refusals, Upgrade, Backup,
             Laggards, Sessions, Storing, Posting, Locking, Agendas, Timekeeping
    {
    start:
        commit := Max(applied, LogBase(log));
        mark := commit;
        older := Cost(log, NoRemains, LogBase(log) + 1, applied);
        locked := LocksAmong(DOMAIN rows);  \* release 0.5.0 stored it without the locks of a snapshot
        failures := Cardinality(FailuresAmong(DOMAIN rows));
        with (state = boot[self]) {
            if (state # "founded") { nonce := fresh; };
            if (state = "founded" \/ state = "intact") { BecomeSure(); }
            else {
                nonces[self] := nonce;
                if (blank) { blanks := {self}; };
            };
        };
    run:
        while (TRUE) {
            \* A node prefers the earlier branches: inputs first, and sends that gather a batch after them.
            either { Listen(); } or { Receive(); } or { Gauge(); }
            or { Reading(); } or { Applying(); } or { Posting(); } or { Locking(); } or { Intake(); } or { Replication(); } or { Rounds(); }
            or { Compaction(); } or { Snapshots(); } or { Voting(); } or { Failover(); } or { Refusals(); }
            or { Obey(); } or { Halt(); goto outdated; } or { Backup(); } or { Laggards(); } or { Timekeeping(); };
        };
    outdated:
        while (TRUE) { either { Refuse(); } or { Close(); } or { Obey(); }; };
    }

    (************************ Only in the model ************************)

    \* Environment.tla has the macros that the processes below call.
    variables
        links = Links(Node),
        pulseLinks = Links(Node),
        post = NoMail,
        \* @type: $request -> $reply;
        clients = Ports(Node),
        \* @type: {op: Str, n: Int, lineage: Seq(Bytes)} -> Bool;
        operator = Ports(Node),
        boots = Boots(Node),
        nonceSource = 0,
        electionTimer = Elections,
        quietTimer = Unlimited,
        beatTimer = Beats,
        patienceTimer = Impatience,
        settleTimer = Settlings,
        memoryGauge = Pressures,
        reserveGauge = Shortages,
        detector = [n \in Node |-> Suspicions],
        spareDetector = [n \in Node |-> Spares],
        idleTimer = Rests,
        overlapTimer = Overlaps,
        holdTimer = Unlimited,
        lapseTimer = Unlimited,
        resendTimer = Reminders,
        wearyTimer = Wearies,
        repollTimer = Repolls,
        staleTimer = Stales,
        paceTimer = Unlimited,
        walls = Clocks(Node),

        chosen = <<>>,  \* @ghost
        monitor = LinInit(EmptyStore),
        answered = {},
        calendar = NewCalendar,
        apart \in FirstApart,
        regroupings = Regroupings,
        weather \in Weathers,
        plot \in Plots,
        faultsBefore = 0,
        script = [c \in ClientIds |-> <<>>];

    process (Server \in Node) == instance Replica(
        net       <- ref links[_]      via Link,
        early     <- ref links[_]      via EarlyLink,
        cast      <- ref links         via Multicast,
        earlyCast <- ref links         via EarlyMulticast,
        pulses    <- ref pulseLinks[_] via Link,
        pulse     <- ref pulseLinks[_] via EarlyLink,
        pulseCast <- ref pulseLinks    via EarlyMulticast,
        mail      <- ref post          via Mail,
        owner     <- ref post[_]       via SlotOwner,
        port      <- ref clients[_]    via Port,
        reply     <- ref clients[_]    via EarlyPort,
        closed    <- ref clients[_]    via PortClosed,
        fence     <- ref clients       via Fence,
        orders    <- ref operator[_]   via Port,
        boot      <- ref boots[_]      via Boot,
        fresh     <- ref nonceSource   via Nonce,
        memory    <- ref memoryGauge   via MemoryPressure,
        reserve   <- ref reserveGauge  via MemoryPressure,
        down      <- ref detector[_]   via Detector,
        spare     <- ref spareDetector[_] via Detector,
        election  <- ref electionTimer via Timer,
        quiet     <- ref quietTimer    via Timer,
        beat      <- ref beatTimer     via Timer,
        patience  <- ref patienceTimer via Timer,
        settle    <- ref settleTimer   via Timer,
        idle      <- ref idleTimer     via Timer,
        resend    <- ref resendTimer   via Timer,
        weary     <- ref wearyTimer    via Timer,
        hold      <- ref holdTimer     via Timer,
        lapse     <- ref lapseTimer    via Timer,
        overlap   <- ref overlapTimer  via Timer,
        repoll    <- ref repollTimer   via Timer,
        stale     <- ref staleTimer    via Timer,
        pace      <- ref paceTimer     via Timer,
        wall      <- ref walls[_]      via WallClock);

    process (Client \in ClientIds)
    variables issued = 0, owed = <<>>, node = 0, session = NewSession;
    { client: while (TRUE) { UseTheStore(); }; }

    process (Sweeper \in Sweepers)
    variables sweep = NoSweep, sweeps = 0;
    { sweeping: while (TRUE) { Sweep(); }; }

    process (Proxy \in Proxies)
    variables proxy = NewProxy;
    { resending: while (TRUE) { Resend(); }; }

    process (Network = 0) { regroup: while (TRUE) { Regroup(); }; }
    process (Director = 97) { scene: while (TRUE) { either { NextScene(); } or { EndTour(); }; }; }
    process (Time = 98) { tick: while (TRUE) { either { Tick(); } or { Lull(); } or { NextDay(); }; }; }

    process (Operator = 99)
    variables ordered = <<>>;
    { order: while (TRUE) { either { GiveOrder(); } or { GiveTourOrder(); }; }; }
}
*)

INSTANCE Invariants
INSTANCE Rules
INSTANCE Levels
INSTANCE Deliveries
INSTANCE Timing
INSTANCE Schedules

(****************************** Progress: see Lulls.tla ******************************)

TimerFires == electionTimer' < electionTimer \/ beatTimer' < beatTimer

(* Whatever a node's steps are, none is left until another timer fires or its memory runs short. *)
Idle ==
    /\ \A c \in ClientIds : ~ENABLED Client(c)
    /\ \A n \in Node : ~ENABLED (<<Server(n)>>_vars /\ memoryGauge' = memoryGauge /\ (TimerFires => n = weather.lull))

(* A constraint on steps, for each .cfg file that has lulls. *)
TimersTakeTurns ==
    (~Stormy /\ ~Stormy') => IF weather' # weather THEN Idle ELSE TimerFires => Server(weather.lull)

ElectionsEnd == (~Stormy /\ weather.timeouts = 0 /\ Leaderless) => Healed \/ ~Idle
LullsHeal == (~Stormy /\ weather.beats = 0 /\ ~Leaderless) => Healed \/ ~Idle
=============================================================================
