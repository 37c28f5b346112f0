---- MODULE lab ----
(* Three nodes that do a little of everything, so that any bug shows in their recordings. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
Node == 1..3
(*
--mpcal lab {
    macro Count() {
        await tick;
        tick := TRUE;
        n := n + 1;
        with (p \in Node \ {self}) {
            net[p] := [from |-> self, n |-> n, text |-> FromInt(n) \o "<script>document.title='run'</script>"];
        };
        early[(self % 3) + 1] := [from |-> self, n |-> Flushed(n), text |-> "0" \o FromInt(n)];
        log := LogAppend(log, n);
        queue := Append(queue, n);
        ticks := ticks + 1;
    }

    macro Hear() {
        with (m = net[self], key = FromInt(m.n % 5)) {
            heard[m.from] := m.n;
            byNumber := [k \in {m.n % 7, 100} |-> m.n] @@ byNumber;
            byText := [k \in {key, "last"} |-> m.text] @@ byText;
            byText := ("from" :> m.text) @@ byText;
            sums := <<(0 - m.n) \div 4, (0 - m.n) % 3, IF IsInt(m.text) THEN 1 ELSE 0>>;
            members := members \cup {m.n * 1000};
        };
    }

    \* The write and the send must not count unless the timer has expired.
    macro Tidy() {
        await ticks > 0;
        tidied := tidied + 1;
        net[(self % 3) + 1] := [from |-> self, n |-> 0, text |-> "tidy"];
        await slow;
        slow := TRUE;
        view := [byNumber |-> byNumber, byText |-> byText, queue |-> queue, members |-> members, last |-> LogLast(log),
                 base |-> LogBase(log), heard |-> heard, was |-> <<oldNumbers, oldTexts, oldQueue>>];
        oldNumbers := byNumber;
        oldTexts := byText;
        oldQueue := queue;
        if (queue # <<>>) { queue[1] := 0; };
        if (Len(queue) > 2) { queue := Tail(queue); };
        if (LogLast(log) > LogBase(log) + 3) { log := LogTruncate(log, LogLast(log) - 1); log := LogDrop(log, LogBase(log) + 1); };
        byNumber := Remove(byNumber, n % 7);
        members := members \ {x \in members : x % 3 = 0};
        stamp := <<fresh, IF memory = 0 THEN clock[self] ELSE 0>>;
    }

    macro Serve() {
        with (r = port[self]) {
            n := n + r.body;
            port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> n];
        };
    }

    archetype Member(ref net[_], ref early[_], ref port[_], ref closed[_], ref boot[_], ref clock[_], ref fresh, ref tick, ref slow, ref memory)
    variables
        n = 0,            \* @durable
        log = NewLog(0),  \* @durable
        \* @type: Bytes -> Bytes;
        byText = <<>>,    \* @lazy
        total = 0,        \* @ghost
        state = "", ticks = 0, heard = [p \in Node |-> 0], byNumber = <<>>, queue = <<>>, members = {}, sums = <<0, 0, 0>>,
        oldNumbers = <<>>, oldTexts = <<>>, oldQueue = <<>>, stamp = <<0, 0>>, gone = 0, tidied = 0, view;
    {
    start:
        state := boot[self];
        boot[self] := TRUE;
    run:
        while (TRUE) {
            either { Hear(); } or { Count(); } or { Tidy(); } or { Serve(); total := total + 1; } or { gone := closed[self]; };
        };
    }

    variables
        links = Links(Node),
        \* @type: Int -> Int;
        clients = Ports(Node),
        boots = Boots(Node), clocks = [p \in Node |-> 0], nonces = 0, tick = 1, slow = 1, gauge = 0;

    process (P \in Node) == instance Member(ref links[_], ref links[_], ref clients[_], ref clients[_], ref boots[_],
                                            ref clocks[_], ref nonces, ref tick, ref slow, ref gauge)
        mapping @1[_] via Link mapping @2[_] via EarlyLink mapping @3[_] via Port mapping @4[_] via PortClosed
        mapping @5[_] via Boot mapping @6[_] via Clock mapping @7 via Nonce mapping @8 via Timer mapping @9 via Timer
        mapping @10 via MemoryPressure;
}
*)
Behind == \A p, q \in Node : heard[p][q] <= n[q]
Level == \A p, q \in Node : n[p] < n[q] + 20
====
