---- MODULE raftbank ----
(* A first draft, written without regard to the compiler: textbook Raft over a bank that keeps each account's last movements. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
CONSTANTS N, Nil

Node == 1..N
Min(a, b) == IF a < b THEN a ELSE b
Max(a, b) == IF a > b THEN a ELSE b
IsQuorum(S) == 2 * Cardinality(S) > N
TermAt(log, i) == IF i = 0 THEN 0 ELSE log[i].term
LastTerm(log) == TermAt(log, Len(log))

NewAccount == [balance |-> 0, recent |-> <<>>]
Account(bank, a) == IF a \in DOMAIN bank.accounts THEN bank.accounts[a] ELSE NewAccount
Remember(recent, x) == IF Len(recent) < 3 THEN Append(recent, x) ELSE Append(Tail(recent), x)
Move(bank, a, amount) ==
    LET old == Account(bank, a)
        new == [old EXCEPT !.balance = @ + amount, !.recent = Remember(@, amount)]
    IN [bank EXCEPT !.accounts = [x \in DOMAIN @ \cup {a} |-> IF x = a THEN new ELSE @[x]], !.total = @ + amount]
Execute(bank, c) ==
    LET after == CASE c.op = "credit" -> Move(bank, c.acct, c.amount)
                   [] c.op = "debit" /\ Account(bank, c.acct).balance >= c.amount -> Move(bank, c.acct, -c.amount)
                   [] OTHER -> bank
    IN [bank |-> after, result |-> [balance |-> Account(after, c.acct).balance]]

(* --mpcal raftbank {
    macro Reply(req, val) { port[self] := [conn |-> req.conn, seq |-> req.seq, body |-> val]; }
    macro StepDown(t) {
        if (t > term) { term := t; votedFor := Nil; role := "follower"; serving := FALSE; };
    }
    macro Replicate(p) {
        with (last = Min(Len(log), next[p] + 255)) {
            net[p] := [type |-> "append", from |-> self, term |-> term, prev |-> next[p] - 1, prevTerm |-> TermAt(log, next[p] - 1),
                       entries |-> SubSeq(log, next[p], last), commit |-> commit];
            next := [next EXCEPT ![p] = last + 1];
            inFlight := inFlight \cup {p};
        };
    }

    archetype Replica(ref net[_], ref cast, ref port[_], ref timeout, ref beat)
    variables
        term = 0,            \* @durable @status
        votedFor = Nil,      \* @durable
        log = <<>>,          \* @durable
        role = "follower",   \* @status
        serving = FALSE,     \* @status
        applied = 0,         \* @status
        commit = 0, known = 1, votes = {}, inFlight = {},
        next = [p \in Node |-> 1], match = [p \in Node |-> 0],
        bank = [accounts |-> <<>>, total |-> 0], waiting = <<>>, m = Nil;
    {
    loop:
        while (TRUE) {
            either {
                m := net[self];
                StepDown(m.term);
                if (m.type = "ask") {
                    if (m.term = term /\ votedFor \in {Nil, m.from}
                        /\ (m.lastTerm > LastTerm(log) \/ (m.lastTerm = LastTerm(log) /\ m.length >= Len(log)))) {
                        votedFor := m.from; timeout := TRUE;
                        net[m.from] := [type |-> "vote", from |-> self, term |-> term];
                    };
                } else if (m.type = "vote" /\ m.term = term /\ role = "candidate") {
                    votes := votes \cup {m.from};
                    if (IsQuorum(votes)) {
                        role := "leader"; serving := TRUE; waiting := <<>>; inFlight := {};
                        next := [p \in Node |-> Len(log) + 1]; match := [p \in Node |-> 0];
                    };
                } else if (m.type = "append" /\ m.term = term) {
                    role := "follower"; known := m.from; timeout := TRUE;
                    if (m.prev <= Len(log) /\ TermAt(log, m.prev) = m.prevTerm) {
                        with (last = m.prev + Len(m.entries)) {
                            log := IF last <= Len(log) /\ (m.entries = <<>> \/ log[last].term = m.entries[Len(m.entries)].term)
                                   THEN log ELSE SubSeq(log, 1, m.prev) \o m.entries;
                            commit := Max(commit, Min(m.commit, last));
                            net[m.from] := [type |-> "ack", from |-> self, term |-> term, ok |-> TRUE, index |-> last];
                        };
                    } else {
                        net[m.from] := [type |-> "ack", from |-> self, term |-> term, ok |-> FALSE, index |-> commit];
                    };
                } else if (m.type = "ack" /\ m.term = term /\ role = "leader") {
                    inFlight := inFlight \ {m.from};
                    match := [p \in Node |-> IF p = m.from THEN Max(match[p], m.index) ELSE match[p]];
                    next := IF m.ok THEN next ELSE [next EXCEPT ![m.from] = m.index + 1];
                    if (m.index > commit /\ TermAt(log, m.index) = term /\ IsQuorum({self} \cup {p \in Node : match[p] >= m.index})) {
                        commit := m.index;
                    };
                };
                m := Nil;
            } or {
                with (req = port[self]) {
                    if (role = "leader") {
                        log := Append(log, [term |-> term, cmd |-> req.body]);
                        waiting := waiting @@ (Len(log) :> req);
                    } else {
                        Reply(req, [redirect |-> known]);
                    };
                };
            } or {
                await role = "leader";
                with (p \in {q \in Node \ {self} : q \notin inFlight /\ next[q] <= Len(log)}) { Replicate(p); };
            } or {
                await applied < commit;
                applied := applied + 1;
                with (outcome = Execute(bank, log[applied].cmd)) {
                    bank := outcome.bank;
                    if (role = "leader" /\ applied \in DOMAIN waiting) {
                        Reply(waiting[applied], outcome.result);
                        waiting := [i \in DOMAIN waiting \ {applied} |-> waiting[i]];
                    };
                };
            } or {
                await role # "leader" /\ timeout;
                timeout := TRUE;
                term := term + 1; votedFor := self; role := "candidate"; votes := {self};
                cast := [to |-> Node \ {self},
                         body |-> [type |-> "ask", from |-> self, term |-> term, length |-> Len(log), lastTerm |-> LastTerm(log)]];
            } or {
                await beat;
                beat := TRUE;
                if (role = "leader") { for (p \in 1..N) { if (p # self) { Replicate(p); }; }; };
            };
        };
    }

    variables
        links = Links(Node),
        \* @type: {op: Str, acct: Bytes, amount: Int} -> {balance: Int} | {redirect: Int};
        clients = Ports(Node),
        electionTimer = 2,
        beatTimer = 0;

    process (Server \in Node) == instance Replica(ref links[_], ref links, ref clients[_], ref electionTimer, ref beatTimer)
        mapping @1[_] via Link
        mapping @2 via Multicast
        mapping @3[_] via Port
        mapping @4 via Timer
        mapping @5 via Timer;
} *)
====
