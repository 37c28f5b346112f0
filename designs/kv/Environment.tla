---------------------------- MODULE Environment -----------------------------
(* Only for the model: the steps of the clients, the network, time and the   *)
(* operator. kv.tla declares their variables, and the processes that call them. *)
EXTENDS Workload

(*
--mpcal Environment {
    macro Submit() {
        await issued < Requests /\ Len(owed) < Pipeline;
        with (n \in IF owed = <<>> THEN Targets ELSE {node}, name \in Menu(self, issued + 1),
              id = <<IF owed = <<>> THEN 100 * self + issued ELSE owed[1][1], Len(owed)>>,
              cmd = Command(name, self, issued, payment)) {
            await owed = <<>> \/ (PortIsOpen(clients[n], id[1]) /\ owed[1][2] = 0);
            clients[n] := PortSend(clients[n], id[1], id[2], cmd);
            monitor := LinInvoke(monitor, id, cmd);
            owed := Append(owed, id);
            node := n;
            issued := issued + 1;
        };
    }

    \* The gateway hands out a connection's replies in order.
    macro Collect() {
        await owed # <<>>;
        with (id = Head(owed), r \in {x \in PortReplies(clients[node], id[1]) : x.seq = id[2]}) {
            if (r.body.kind \notin {"moved", "error"}) {
                answered := answered \cup {[client |-> self, node |-> node, faults |-> FaultsSoFar]};
                if (monitor.pending[id].op.op = "ticket") { payment := [number |-> issued, ticket |-> r.body.n]; };
            };
            monitor := Judge(monitor, id, r.body);
            owed := Tail(owed);
            clients[node] := PortTake(clients[node], r);
            if (owed = <<>>) { clients[node] := PortClose(clients[node], id[1]); node := 0; };
        };
    }

    macro Abandon() {
        clients[node] := PortClose(clients[node], Head(owed)[1]);
        monitor := Abandoned(monitor, owed);
        owed := <<>>;
        node := 0;
    }

    macro Broken() {
        await owed # <<>> /\ ~PortIsOpen(clients[node], Head(owed)[1]);
        Abandon();
    }

    macro HangUp() {
        await HangUps /\ owed # <<>>;
        Abandon();
    }

    macro UseTheStore() {
        either { Submit(); } or { Collect(); } or { Broken(); } or { HangUp(); };
    }

    \* No message passes between the nodes in `apart` and the others. It may wait, or be lost.
    macro Regroup() {
        await regroupings > 0 /\ MayRegroup;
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
            if (s.deaf # {}) { links := [n \in Node |-> IF n \in s.deaf THEN <<>> ELSE links[n]]; };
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

    macro GiveOrder() {
        await Len(ordered) < Drains + Moves /\ 2 * Len(ordered) < Len(chosen);
        with (n \in Node, to \in 0..Replicas, body = [op |-> IF to = 0 THEN "drain" ELSE "move", n |-> to]) {
            await IF to = 0 THEN \A i \in DOMAIN ordered : ordered[i].op # "drain" ELSE n \in Serving;
            ordered := Append(ordered, body);
            operator[n] := PortSend(operator[n], Len(ordered), 0, body);
        };
    }
}
*)
=============================================================================
