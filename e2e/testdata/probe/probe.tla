-------------------------------- MODULE probe --------------------------------
(* Each node does to a standard resource what a command says, and replies    *)
(* with the answer, or with -1 if the resource blocks. In the model, Driver  *)
(* gives the commands of Script, and goes on only if it gets the same        *)
(* answers. So the end of Script is reached only if the resources' models    *)
(* allow all that the real ones did.                                         *)
EXTENDS Integers, Sequences, Instep, Observed

Fallible == 1..3
Steady == 4..5

Number(b) == IF b THEN 1 ELSE 0
BootNumber(s) == CASE s = "founded" -> 1 [] s = "intact" -> 2 [] s = "unknown" -> 3 [] s = "blank" -> 4

(*
--mpcal probe {
    macro Answer(n) { command[self] := [r EXCEPT !.body = n]; }

    macro UseLinks(b) {
        if (b.op = "send") { net[b.to] := b.n; Answer(0); }
        else if (b.op = "send early") { early[b.to] := b.n; Answer(0); }
        else if (b.op = "cast") { cast := [to |-> Fallible \ {b.to}, body |-> b.n]; Answer(0); }
        else if (b.op = "cast early") { earlyCast := [to |-> Fallible \ {b.to}, body |-> b.n]; Answer(0); }
        else if (b.op = "length") { Answer(length[self]); }
        else { await b.op = "receive"; Answer(net[self]); };
    }

    \* A connection is known by the last request that was taken from it.
    macro UsePort(b) {
        if (b.op = "closed") {
            with (c = closed[self]) { Answer(IF c \in DOMAIN names THEN names[c] ELSE 0); };
        } else {
            await b.op \in {"take", "take early"};
            with (q = port[self]) {
                names := (q.conn :> q.body) @@ names;
                if (b.op = "take") { port[self] := q; } else { earlyPort[self] := q; };
                Answer(1000 * q.seq + q.body);
            };
        };
    }

    macro UseOthers(b) {
        if (b.op = "timer") { Answer(Number(timer)); }
        else if (b.op = "rearm") { timer := TRUE; Answer(Number(timer)); }
        else if (b.op = "suspect") { Answer(Number(down[b.to])); }
        else if (b.op = "clock") { Answer(clock[self]); }
        else if (b.op = "nonce") { Answer(nonce); }
        else if (b.op = "boot") { Answer(BootNumber(boot[self])); }
        else if (b.op = "arm") { boot[self] := b.n = 1; Answer(0); }
        else { await b.op = "count"; count := count + 1; Answer(count); };
    }

    archetype Probe(ref command[_], ref net[_], ref early[_], ref cast, ref earlyCast, ref length[_],
                    ref port[_], ref earlyPort[_], ref closed[_], ref timer, ref down[_], ref clock[_], ref nonce, ref boot[_])
    variables
        count = 0,  \* @durable
        names = <<>>;
    {
    obey:
        while (TRUE) {
            with (r = command[self]) {
                either { UseLinks(r.body); } or { UsePort(r.body); } or { UseOthers(r.body); } or { Answer(-1); };
            };
        };
    }

    archetype ReliableProbe(ref command[_], ref net[_], ref length[_])
    {
    follow:
        while (TRUE) {
            with (r = command[self], b = r.body) {
                either { await b.op = "send"; net[b.to] := b.n; Answer(0); }
                or { await b.op = "receive"; Answer(net[self]); }
                or { await b.op = "length"; Answer(length[self]); }
                or { Answer(-1); };
            };
        };
    }

    variables
        commands = Ports(1..5),     \* @type: {op: Str, to: Int, n: Int} -> Int;
        subject = Ports(Fallible),  \* @type: Int -> Int;
        links = Links(Fallible),
        reliable = Links(Steady),
        timers = Unlimited,
        suspicions = [n \in Fallible |-> Unlimited],
        clocks = Clocks(Fallible),
        nonces = 0,
        boots = Boots(Fallible),
        at = 1,
        faults = 0;

    process (P \in Fallible) == instance Probe(ref commands[_], ref links[_], ref links[_], ref links, ref links, ref links[_],
            ref subject[_], ref subject[_], ref subject[_], ref timers, ref suspicions[_], ref clocks[_], ref nonces, ref boots[_])
        mapping @1[_] via Port
        mapping @2[_] via Link
        mapping @3[_] via EarlyLink
        mapping @4 via Multicast
        mapping @5 via EarlyMulticast
        mapping @6[_] via LinkLength
        mapping @7[_] via Port
        mapping @8[_] via EarlyPort
        mapping @9[_] via PortClosed
        mapping @10 via Timer
        mapping @11[_] via Detector
        mapping @12[_] via Clock
        mapping @13 via Nonce
        mapping @14[_] via Boot;

    process (R \in Steady) == instance ReliableProbe(ref commands[_], ref reliable[_], ref reliable[_])
        mapping @1[_] via Port
        mapping @2[_] via ReliableLink
        mapping @3[_] via LinkLength;

    process (Driver = 0)
    variables asked = FALSE;
    {
    drive:
        while (at <= Len(Script)) {
            with (e = Script[at], n = e.node) {
                if (e.op = "fault") {
                    await FaultsSoFar > faults;
                    faults := faults + 1;
                } else if (e.op = "request") {
                    subject[n] := PortSend(subject[n], e.to, e.got, e.n);
                } else if (e.op = "hang up") {
                    subject[n] := PortClose(subject[n], e.to);
                } else if (e.op = "collect") {
                    with (r \in PortReplies(subject[n], e.to)) {
                        await 1000 * r.seq + r.body = e.got;
                        subject[n] := PortTake(subject[n], r);
                    };
                } else if (~asked) {
                    commands[n] := PortSend(commands[n], at, 0, [op |-> e.op, to |-> e.to, n |-> e.n]);
                    asked := TRUE;
                } else {
                    with (r \in PortReplies(commands[n], at)) {
                        await r.body = IF e.op = "nonce" THEN NthNonce(e.got) ELSE e.got;
                        commands[n] := PortTake(commands[n], r);
                    };
                    asked := FALSE;
                };
                if (~asked) { at := at + 1; };
            };
        };
    }
}
*)

Due(node) == at <= Len(Script) /\ Script[at].op = "fault" /\ Script[at].node = node /\ FaultsSoFar = faults
Followed == at > Len(Script)
=============================================================================
