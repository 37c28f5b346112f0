---------------------------- MODULE Environment -----------------------------
(* Only for the model: the steps of the clients, the network, time and the   *)
(* operator. kv.tla declares their variables, and the processes that call them. *)
EXTENDS Workload, Plots

(*
--mpcal Environment {
    macro Submit() {
        await issued < Requests /\ Len(owed) < Pipeline;
        with (n \in IF node = 0 THEN Targets ELSE {node}, kind \in Menu(self, issued + 1),
              request \in RequestsOf(kind, self, issued, session),
              id = IF node = 0 THEN <<100 * self + issued, 0>> ELSE session.next) {
            await node = 0 \/ (PortIsOpen(clients[n], id[1]) /\ (Lingers \/ owed[1][2] = 0));
            clients[n] := PortSend(clients[n], id[1], id[2], request);
            monitor := LinInvoke(monitor, id, request);
            owed := Append(owed, id);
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
        with (id = Head(owed), r \in {x \in PortReplies(clients[node], id[1]) : x.seq = id[2]},
              request = monitor.pending[id].op) {
            if (IsResult(r.body)) { answered := answered \cup {[client |-> self, node |-> node, faults |-> FaultsSoFar]}; };
            monitor := Judge(monitor, id, r.body, session);
            if (IsRedirect(r.body)) { session.redirected := session.redirected \cup {Access(request)}; };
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
    macro Regroup() {
        await regroupings > 0;
        with (nodes \in Sides \ {apart}) { apart := nodes; };
        regroupings := regroupings - 1;
    }

    \* A scene ends at any time after its elections and requests have begun.
    macro NextScene() {
        await Len(plot) > 1 /\ electionTimer = 0 /\ AllAsked;
        await Head(plot).calm => Calm;
        faultsBefore := FaultsSoFar;
        plot := Tail(plot);
        with (s = Head(plot)) {
            apart := s.apart;
            if (s.deaf # {}) {
                links := [n \in Node |-> IF n \in s.deaf THEN <<>> ELSE links[n]];
                pulseLinks := [n \in Node |-> IF n \in s.deaf THEN <<>> ELSE pulseLinks[n]];
            };
            electionTimer := s.elections;
            beatTimer := s.beats;
            settleTimer := s.settlings;
            script := [c \in ClientIds |-> script[c] \o s.asks[c - 100]];
        };
    }

    \* Timers that can always fire keep a random walk in one long election. So in a
    \* simulation they gain their budgets here, whenever no message can be delivered.
    macro Tick() {
        await Ticks /\ Silent;
        either { with (n \in 1..2) { electionTimer := n; }; }
        or { await Leaders # {}; beatTimer := 1; }
        or { await Leaders # {}; beatTimer := 2; settleTimer := 1; }
        or { patienceTimer := 1; }
        or { regroupings := 1; };
    }

    \* A move may name a node that does not exist.
    macro GiveOrder() {
        await MayOrder(Len(ordered) + 1);
        with (op \in Orders, n \in IF op = "move" THEN Leaders ELSE Node, to \in IF op = "move" THEN 0..Replicas ELSE {0}) {
            await op = "drain" => \A i \in DOMAIN ordered : ordered[i] # "drain";
            ordered := Append(ordered, op);
            operator[n] := PortSend(operator[n], Len(ordered), 0, [op |-> op, n |-> to]);
        };
    }
}
*)
=============================================================================
