---- MODULE chain ----
(* A first draft, written without regard to the compiler: chain replication of counters, with the set of those that have reached a quota.
   Node 1 is the head and answers clients once the tail has the update. A node sends again what its successor has not confirmed. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
CONSTANT N

Node == 1..N
Quota == 3
Get(f, k) == IF k \in DOMAIN f THEN f[k] ELSE 0
Put(f, k, v) == [x \in {k} |-> v] @@ f
Count(meter, c) ==
    IF c.op = "credit"
    THEN LET used == Get(meter.used, c.acct) + c.amount
         IN [used |-> Put(meter.used, c.acct, used), over |-> IF used >= Quota THEN meter.over \cup {c.acct} ELSE meter.over]
    ELSE IF c.op = "reset" THEN [used |-> Remove(meter.used, c.acct), over |-> {a \in meter.over : a # c.acct}]
    ELSE meter
Reading(meter, c) == [used |-> Get(meter.used, c.acct), over |-> c.acct \in meter.over]

(* --mpcal chain {
    macro Accept(update) {
        meter := Count(meter, update.cmd);
        applied := update.n;
        if (self < N) {
            unconfirmed := Append(unconfirmed, update);
            net[self + 1] := [type |-> "update", update |-> update];
        } else {
            net[self - 1] := [type |-> "confirm", n |-> applied];
        };
    }

    archetype Replica(ref net[_], ref port[_], ref retry)
    variables
        meter = [used |-> <<>>, over |-> {}],   \* @durable
        applied = 0,                            \* @durable @status
        unconfirmed = <<>>,                     \* @durable
        role = IF self = 1 THEN "leader" ELSE "follower", \* @status
        answers = <<>>, confirmed = 0, lastSeen = 0;
    {
    loop:
        while (TRUE) {
            either {
                with (req = port[self]) {
                    if (self = 1) {
                        with (update = [n |-> applied + 1, cmd |-> req.body]) { Accept(update); };
                        answers := Append(answers, [n |-> applied, conn |-> req.conn, seq |-> req.seq, body |-> Reading(meter, req.body)]);
                    } else {
                        port[self] := [conn |-> req.conn, seq |-> req.seq, body |-> [redirect |-> 1]];
                    };
                };
            } or {
                with (m = net[self]) {
                    if (m.type = "update" /\ m.update.n = applied + 1) {
                        Accept(m.update);
                    } else if (m.type = "update") {
                        net[self - 1] := [type |-> "confirm", n |-> applied - Len(unconfirmed)];
                    } else if (m.n > confirmed) {
                        confirmed := m.n;
                        unconfirmed := SelectSeq(unconfirmed, LAMBDA u : u.n > m.n);
                        if (self > 1) { net[self - 1] := m; };
                    };
                };
            } or {
                await answers # <<>> /\ Head(answers).n <= confirmed;
                port[self] := [conn |-> Head(answers).conn, seq |-> Head(answers).seq, body |-> Head(answers).body];
                answers := Tail(answers);
            } or {
                await retry;
                retry := TRUE;
                if (confirmed = lastSeen) {
                    for (i \in 1..Len(unconfirmed)) { net[self + 1] := [type |-> "update", update |-> unconfirmed[i]]; };
                };
                lastSeen := confirmed;
            };
        };
    }

    variables
        links = Links(Node),
        \* @type: {op: Str, acct: Bytes, amount: Int} -> {used: Int, over: Bool} | {redirect: Int};
        clients = Ports(Node),
        retryTimer = 1;

    process (Server \in Node) == instance Replica(ref links[_], ref clients[_], ref retryTimer)
        mapping @1[_] via Link
        mapping @2[_] via Port
        mapping @3 via Timer;
} *)
====
