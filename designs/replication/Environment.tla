---------------------------- MODULE Environment -----------------------------
(* Only for the model: the steps of the clients, the network, time and the   *)
(* operator. Replica.tla declares their variables and their processes.      *)
EXTENDS Calendar, Tours, Lulls

(* How an old message may come again. A refusal promises nothing, and a vote for another boot must be ignored. *)
Variants(m) ==
    CASE m.type = "ack"  -> {m, [m EXCEPT !.ok = FALSE, !.index = 0]}
      [] m.type = "vote" -> {m, [m EXCEPT !.boot = -1]}
      [] OTHER           -> {m}

(* For marked.cfg: only a snapshot comes again, with each variable's name in place of its value. *)
Marked(m) == IF m.type \in PieceTypes /\ ~InMixedModel THEN {[m EXCEPT !.once[1] = [name \in DOMAIN @ |-> name]]} ELSE {}

(*
--mpcal Environment {
    macro Submit() {
        await Stormy /\ issued < Requests /\ Len(owed) < Pipeline;
        with (n \in IF node = 0 THEN Targets ELSE {node}, kind \in Menu(self, issued + 1),
              request \in RequestsOf(kind, self, issued, session),
              id = IF node = 0 THEN <<10000 * self + issued, 0>> ELSE session.next) {
            await node = 0 \/ (PortIsOpen(clients[n], id[1]) /\ (Lingers \/ owed[1][2] = 0));
            clients[n] := PortSend(clients[n], id[1], id[2], request);
            monitor := LinInvoke(IF Ticks /\ AtRest THEN Settled(monitor, chosen) ELSE monitor, id, request);
            owed := Append(owed, id);
            if (Punctual /\ calendar.today > 0) { calendar.sent := (id :> calendar.today) @@ @; };
            session.next := <<id[1], id[2] + 1>>;
            if (request.id # "") { session.identified := session.identified \cup {request}; };
            node := n;
            issued := issued + 1;
        };
    }

    macro Disconnect() {
        clients[node] := PortClose(clients[node], session.next[1]);
        monitor := Abandoned(monitor, owed, session);
        session := Disconnected(session);
        owed := <<>>;
        node := 0;
    }

    \* The gateway hands out a connection's replies in order.
    macro Collect() {
        await owed # <<>>;
        with (id = Head(owed), r \in {x \in PortReplies(clients[node], id[1]) : x.seq = id[2]}) {
            if (IsResult(r.body)) { answered := answered \cup {[client |-> self, node |-> node, faults |-> FaultsSoFar]}; };
            monitor := IF WasCut(monitor.pending[id].op, r.body, chosen) THEN LinRefuse(monitor, id)
                       ELSE AsTimePasses(Dated(monitor, calendar, id, r.body), chosen, LAMBDA m : Judge(m, id, r.body, session));
            if (Punctual) { calendar.sent := Remove(@, id); };
            if (IsRedirect(r.body)) { session.redirected := TRUE; };
            owed := Tail(owed);
            clients[node] := PortTake(clients[node], r);
            if (owed = <<>> /\ ~Lingers) { Disconnect(); };
        };
    }

    macro Broken() {
        await node # 0 /\ ~PortIsOpen(clients[node], session.next[1]);
        Disconnect();
    }

    macro HangUp() {
        await node # 0 /\ HangUps;
        Disconnect();
    }

    macro UseTheStore() {
        either { Submit(); } or { Collect(); } or { Broken(); } or { HangUp(); };
    }

    \* No message passes between the nodes in `apart` and the others. It may wait, or be lost.
    macro Part() {
        await regroupings > 0;
        with (nodes \in Sides \ {apart}) { apart := nodes; };
        regroupings := regroupings - 1;
    }

    \* A real link never repeats a message, but it may bring one long after its sender has tried
    \* again. Copies make that common. Only the later pieces of a snapshot rely on their order.
    macro Copy() {
        await Cardinality(weather.copies) < Copies;
        with (n \in Node, pulse \in BOOLEAN, inbox = IF pulse THEN pulseLinks[n] ELSE links[n],
              lane \in DOMAIN inbox, m = Head(inbox[lane])) {
            await lane[2] # "copy" /\ (m.type \in PieceTypes => m.cursor.i = 0) /\ Variants(m) # {};
            weather.copies := weather.copies \cup {[to |-> n, pulse |-> pulse, body |-> m]};
        };
    }

    macro Repeat() {
        with (c \in weather.copies, lane = <<c.body.from, "copy">>, m \in Variants(c.body)) {
            await Unparted(c.body.from, c.to);
            if (c.pulse) { pulseLinks[c.to] := LinkPut(pulseLinks[c.to], lane, m); }
            else { links[c.to] := LinkPut(links[c.to], lane, m); };
            weather.copies := weather.copies \ {c};
        };
    }

    macro Regroup() {
        await Stormy;
        either { Part(); } or { Copy(); } or { Repeat(); };
    }

    \* A scene ends at any time after its elections and requests have begun.
    macro NextScene() {
        await Len(plot) > 1 /\ electionTimer = 0 /\ AllAsked;
        await Head(plot).calm => Calm;
        await Touring => MayTourOn;
        plot := Tail(plot);
        BeginScene();
    }

    macro EndTour() {
        await TourIsOver;
        with (n \in Restarted) { plot := <<TourEnding(Head(plot), n)>>; };
        script := [c \in ClientIds |-> SubSeq(script[c], 1, Issued(c))];
        BeginScene();
    }

    macro BeginScene() {
        faultsBefore := FaultsSoFar;
        with (s = Head(plot)) {
            apart := s.apart;
            if (s.deaf # {}) {
                links := [n \in Node |-> IF n \in s.deaf THEN <<>> ELSE links[n]];
                pulseLinks := [n \in Node |-> IF n \in s.deaf THEN <<>> ELSE pulseLinks[n]];
            };
            electionTimer := s.elections;
            beatTimer := s.beats;
            detector[1] := s.suspicions;
            settleTimer := s.elections;
            script := [c \in ClientIds |-> script[c] \o s.asks[c - 100]];
            if (Touring) { Grant(s); };
        };
    }

    macro Grant(stop) {
        detector := [n \in Node |-> IF n \in stop.suspects THEN Replicas - 1 ELSE 0];
        spareDetector := [n \in Node |-> IF n \in stop.spares THEN 1 ELSE 0];
        patienceTimer := stop.patience;
        memoryGauge := stop.pressures;
        reserveGauge := stop.shortages;
        idleTimer := stop.rests;
        overlapTimer := stop.overlaps;
        repollTimer := stop.repolls;
        staleTimer := stop.stales;
        resendTimer := stop.reminders;
        wearyTimer := stop.wearies;
    }

    macro Elect() {
        await Newest \subseteq apart;
        detector := [n \in Node |-> Suspicions];
        electionTimer := 1;
        settleTimer := 1;
    }

    \* The leader is cut off, and one of the others may run for election.
    macro Depose() {
        await ~(Newest \subseteq apart);
        with (nodes \in {side \in Sides : Newest \subseteq side}) { apart := nodes; };
        detector := [n \in Node |-> Suspicions];
        electionTimer := 1;
        settleTimer := 1;
    }

    \* The leader reaches another majority, and beats.
    macro Mend() {
        await Newest # {};
        with (nodes \in {side \in Sides : Newest \cap side = {}}) { apart := nodes; };
        beatTimer := 1;
    }

    \* Timers that can always fire keep a random walk in one long election. So in a
    \* simulation they gain their budgets here, whenever no message can be delivered.
    macro Tick() {
        await Ticks /\ Stormy /\ Silent /\ (beatTimer = 0 \/ Beaters = {}) /\ electionTimer = 0;
        either { Elect(); } or { Depose(); } or { Mend(); }
        or { await Leaders # {}; beatTimer := 1; }
        or { await monitor.pending # <<>>; patienceTimer := 1; }
        or { await Newest # {}; regroupings := 1; };
    }

    macro NextDay() {
        await calendar.today < Days;
        calendar.today := @ + 1;
    }

    \* A run of `trust` orders a bare majority, or one node if it is cut short.
    macro GiveOrder() {
        await Stormy /\ MayOrder(Len(ordered) + 1);
        with (op \in Orders,
              nodes \in {{n} : n \in IF op \in Advice THEN Leaders ELSE Node}
                        \cup IF op = "trust" THEN {some \in SUBSET Node : Cardinality(some) = Majority} ELSE {},
              to \in IF op \in Advice THEN Named(Node) ELSE IF op = "limit" THEN LevelLimits ELSE {0},
              past \in IF op = "trust" THEN KnownLineages(Len(ordered), nodes) ELSE {<<>>},
              body = IF op = "trust" THEN TrustOrder(Append(past, FromInt(Len(ordered) + 1))) ELSE [op |-> op, n |-> to, lineage |-> <<>>]) {
            await op = "drain" => \A i \in DOMAIN ordered : ordered[i] # "drain";
            ordered := Append(ordered, op);
            operator := [n \in Node |-> IF n \in nodes THEN PortSend(operator[n], Len(ordered), 0, body) ELSE operator[n]];
        };
    }

    macro GiveTourOrder() {
        await Touring /\ Head(plot).orders # <<>>;
        with (o = Head(Head(plot).orders)) {
            ordered := Append(ordered, o.body.op);
            operator[o.to] := PortSend(operator[o.to], Len(ordered), 0, o.body);
        };
        plot[1].orders := Tail(plot[1].orders);
    }
}
*)
=============================================================================
