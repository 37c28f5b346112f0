----------------------------- MODULE replicated -----------------------------
(* A counter and a set that every node changes without asking the others.    *)
(* Nodes send each other their whole state, and two that have heard of the   *)
(* same updates agree. A removal takes out only the additions that its node  *)
(* had heard of. No node may lose its disk.                                  *)
EXTENDS Integers, FiniteSets, Instep

CONSTANTS
    Replicas,
    MaxTotal,   \* the most that one node may add to the counter, or take from it
    MaxSize,    \* a node whose set is this large adds nothing more
    MaxBytes    \* what the set may weigh, since it must fit one message
CONSTANTS Rounds, Updates, Ops   \* bounds of the model

Node == 1..Replicas

RECURSIVE SumUpTo(_, _)
SumUpTo(f, n) == IF n = 0 THEN 0 ELSE f[n] + SumUpTo(f, n - 1)

(* An addition to the set is [item, by, at]: it was update number at of node by. *)
Items(additions) == {a.item : a \in additions}
Of(additions, item) == {a \in additions : a.item = item}

(* Nodes add without asking, so each has a share of MaxBytes. Nobody holds   *)
(* more additions of a node than that node itself held at some time.         *)
PerAddition == 32
Weight(items) == Size([item \in items |-> ""]) + PerAddition * Cardinality(items)
Own(additions, n) == Items({a \in additions : a.by = n})
HasRoom(additions, n, item) ==
    Cardinality(additions) < MaxSize /\ Weight(Own(additions, n) \cup {item}) <= MaxBytes \div Replicas

(* An addition that one side has heard of and lacks was removed there. *)
Merge(ours, ourClock, theirs, theirClock) ==
    {a \in ours : a \in theirs \/ a.at > theirClock[a.by]} \cup {a \in theirs : a.at > ourClock[a.by]}

(*
--mpcal replicated {
    macro Count(n, removed, added) {
        clock[self] := clock[self] + 1;
        history := history \cup {[by |-> self, at |-> clock[self], n |-> n, removed |-> removed, added |-> added]};
        totals[self] := totals[self] + n;
        additions := (additions \ removed) \cup added;
    }

    macro Answer(r, ok, items) {
        port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> [ok |-> ok, count |-> SumUpTo(totals, Replicas), items |-> items]];
    }

    macro Serve() {
        with (r = port[self], b = r.body) {
            if (b.op = "read") {
                Answer(r, TRUE, Items(additions));
            } else if (b.op = "count" /\ b.n >= -MaxTotal - totals[self] /\ b.n <= MaxTotal - totals[self]) {
                Count(b.n, {}, {});
                Answer(r, TRUE, {});
            } else if (b.op = "remove" \/ (b.op = "add" /\ HasRoom(additions, self, b.item))) {
                with (removed = Of(additions, b.item),
                      added = IF b.op = "add" THEN {[item |-> b.item, by |-> self, at |-> clock[self] + 1]} ELSE {}) {
                    Count(0, removed, added);
                };
                Answer(r, TRUE, {});
            } else {
                Answer(r, FALSE, {});
            };
        };
    }

    macro Hear() {
        with (m = net[self]) {
            if (\E n \in Node : m.clock[n] > clock[n]) {
                additions := Merge(additions, clock, m.additions, m.clock);
                totals := [n \in Node |-> IF m.clock[n] > clock[n] THEN m.totals[n] ELSE totals[n]];
                clock := [n \in Node |-> IF m.clock[n] > clock[n] THEN m.clock[n] ELSE clock[n]];
            };
        };
    }

    macro Tell() {
        await round;
        round := TRUE;
        cast := [to |-> Node \ {self}, body |-> [clock |-> clock, totals |-> totals, additions |-> additions]];
    }

    archetype Replica(ref net[_], ref cast, ref port[_], ref round, ref history)
    variables
        clock = [n \in Node |-> 0],   \* @durable How many of each node's updates it has heard of.
        totals = [n \in Node |-> 0],  \* @durable What those add to the counter.
        additions = {};               \* @durable
    {
    replicate:
        while (TRUE) {
            either { Hear(); } or { Tell(); } or { Serve(); };
        };
    }

    variables
        links = Links(Node),
        \* @type: {op: Str, n: Int, item: Bytes} -> {ok: Bool, count: Int, items: Set(Bytes)};
        clients = Ports(Node),
        rounds = Rounds,
        updates = {};  \* @ghost

    process (Server \in Node) == instance Replica(ref links[_], ref links, ref clients[_], ref rounds, ref updates)
        mapping @1[_] via Link
        mapping @2 via Multicast
        mapping @3[_] via Port
        mapping @4 via Timer;

    \* Only in the model. It does not wait for replies.
    process (Client = 0)
    variables sent = 0;
    {
    order:
        while (sent < Updates) {
            await \A n \in Node : clients[n].requests = {};
            sent := sent + 1;
            with (n \in Node, op \in Ops) {
                clients[n] := PortClose(PortSend(clients[n], sent, 1, [op |-> op, n |-> sent, item |-> "x"]), sent);
            };
        };
    }
}
*)

(* A node's state follows from the updates that it has heard of, in whatever order. *)
Heard(n) == {u \in updates : u.at <= clock[n][u.by]}
SetFollowsUpdates == \A n \in Node : additions[n] = (UNION {u.added : u \in Heard(n)}) \ UNION {u.removed : u \in Heard(n)}
CounterFollowsUpdates ==
    \A n, by \in Node :
        totals[n][by] = SumUpTo([at \in 1..clock[n][by] |-> (CHOOSE u \in updates : u.by = by /\ u.at = at).n], clock[n][by])
SharesFit == \A n, by \in Node : Weight(Own(additions[n], by)) <= MaxBytes \div Replicas
TotalsFit == \A n, by \in Node : totals[n][by] <= MaxTotal

AdditionOutlivesRemoval == \E n \in Node : \E u \in Heard(n) : u.removed # {} /\ u.added = {} /\ \E a \in additions[n] : a.by # u.by
=============================================================================
