------------------------------- MODULE ledger -------------------------------
(* Transfers between ledgers, in two phases, that never make or lose money.  *)
(*                                                                           *)
(* The payer's ledger takes the amount out of the account and asks the       *)
(* payee's to prepare. That one votes, and then waits for the decision. The  *)
(* payer's ledger remembers a commit until the payee's has applied it, and   *)
(* forgets an abort at once: a transfer that it does not know was aborted.   *)
(* No node may lose its disk.                                                *)
EXTENDS Integers, FiniteSets, Instep

CONSTANTS Ledgers, Accounts, Opening   \* each ledger's accounts, and what each starts with
CONSTANTS Ticks, Orders                \* bounds of the model

Ledger == 1..Ledgers
Account == 1..Accounts

Answer(r, result, n) == [conn |-> r.conn, seq |-> r.seq, body |-> [result |-> result, n |-> n]]
Message(kind, from, id, account, amount) == [kind |-> kind, from |-> from, id |-> id, account |-> account, amount |-> amount]
Note(kind, from, id) == Message(kind, from, id, 0, 0)

(*
--mpcal ledger {
    macro Finish(id, result) {
        outgoing := Remove(outgoing, id);
        if (id \in DOMAIN callers) {
            port[self] := Answer(callers[id], result, 0);
            callers := Remove(callers, id);
        };
    }

    macro Refund(id) {
        with (t = outgoing[id]) { balance[t.account] := balance[t.account] + t.amount; };
        Finish(id, "aborted");
    }

    macro Begin(r, b) {
        last := last + 1;
        balance[b.account] := balance[b.account] - b.amount;
        outgoing := (last :> [account |-> b.account, to |-> b.ledger, amount |-> b.amount, committed |-> FALSE]) @@ outgoing;
        callers := (last :> [conn |-> r.conn, seq |-> r.seq]) @@ callers;
        net[b.ledger] := Message("prepare", self, last, b.payee, b.amount);
    }

    macro Serve() {
        with (r = port[self], b = r.body) {
            if (b.op = "open") {
                port[self] := Answer(r, "ok", Cardinality(DOMAIN outgoing) + Cardinality(DOMAIN incoming));
            } else if (b.account \notin Account) {
                port[self] := Answer(r, "refused", 0);
            } else if (b.op = "balance") {
                port[self] := Answer(r, "ok", balance[b.account]);
            } else if (b.op = "transfer" /\ b.ledger \in Ledger /\ b.amount > 0 /\ b.amount <= balance[b.account]) {
                Begin(r, b);
            } else {
                port[self] := Answer(r, "refused", 0);
            };
        };
    }

    \* A prepare that comes again, or after a later one, is refused. So no transfer is credited twice.
    macro HearPayer(m, key) {
        if (m.kind = "prepare" /\ m.id > newest[m.from] /\ m.account \in Account) {
            newest[m.from] := m.id;
            incoming := (key :> [account |-> m.account, amount |-> m.amount]) @@ incoming;
            net[m.from] := Note("yes", self, m.id);
        } else if (m.kind = "prepare") {
            net[m.from] := Note("no", self, m.id);
        } else {
            if (key \in DOMAIN incoming) {
                if (m.kind = "commit") {
                    with (t = incoming[key]) { balance[t.account] := balance[t.account] + t.amount; };
                };
                incoming := Remove(incoming, key);
            };
            if (m.kind = "commit") { net[m.from] := Note("done", self, m.id); };
        };
    }

    macro HearPayee(m) {
        if (m.id \notin DOMAIN outgoing) {
            if (m.kind = "yes") { net[m.from] := Note("abort", self, m.id); };
        } else if (m.kind = "yes") {
            outgoing[m.id].committed := TRUE;
            net[m.from] := Note("commit", self, m.id);
        } else if (m.kind = "done") {
            Finish(m.id, "committed");
        } else if (~outgoing[m.id].committed) {
            Refund(m.id);
        };
    }

    macro Hear() {
        with (m = net[self]) {
            if (m.kind \in {"prepare", "commit", "abort"}) { HearPayer(m, <<m.from, m.id>>); } else { HearPayee(m); };
        };
    }

    \* Each tick lists the transfers that were already open at the one before.
    macro Tick() {
        await overdue = {} /\ doubtful = {} /\ (DOMAIN outgoing # {} \/ DOMAIN incoming # {});
        await ticker;
        ticker := TRUE;
        overdue := {id \in DOMAIN outgoing : id <= ticked};
        doubtful := DOMAIN incoming;
        ticked := last;
    }

    macro Chase() {
        await overdue # {};
        with (id = CHOOSE id \in overdue : TRUE) {
            overdue := overdue \ {id};
            if (id \in DOMAIN outgoing) {
                if (outgoing[id].committed) { net[outgoing[id].to] := Note("commit", self, id); } else { Refund(id); };
            };
        };
    }

    macro Inquire() {
        await doubtful # {};
        with (key = CHOOSE key \in doubtful : TRUE) {
            doubtful := doubtful \ {key};
            if (key \in DOMAIN incoming) { net[key[1]] := Note("yes", self, key[2]); };
        };
    }

    archetype ALedger(ref net[_], ref port[_], ref ticker)
    variables
        balance = [a \in Account |-> Opening],  \* @durable
        last = 0,                               \* @durable @status The newest id that it gave a transfer.
        outgoing = <<>>,                        \* @durable By id: transfers that it pays.
        incoming = <<>>,                        \* @durable By payer and id: transfers that it has prepared.
        newest = [l \in Ledger |-> 0],          \* @durable By payer: the newest id that it prepared.
        callers = <<>>,
        ticked = 0,
        overdue = {},
        doubtful = {};
    {
    run:
        while (TRUE) {
            either { Hear(); } or { Chase(); } or { Inquire(); } or { Tick(); } or { Serve(); };
        };
    }

    variables
        links = Links(Ledger),
        \* @type: {op: Str, account: Int, ledger: Int, payee: Int, amount: Int} -> {result: Str, n: Int};
        clients = Ports(Ledger),
        ticks = Ticks;

    process (Book \in Ledger) == instance ALedger(ref links[_], ref clients[_], ref ticks)
        mapping @1[_] via Link
        mapping @2[_] via Port
        mapping @3 via Timer;

    \* Only in the model. Each client gives one order.
    process (Client \in DOMAIN Orders)
    variables outcome = "none", told = 0;
    {
    order:
        with (o = Orders[self]) {
            clients[o.at] := PortSend(clients[o.at], self, 0,
                [op |-> o.op, account |-> o.account, ledger |-> o.to, payee |-> o.payee, amount |-> o.amount]);
        };
    collect:
        with (at = Orders[self].at, r \in PortReplies(clients[at], self)) {
            outcome := r.body.result;
            told := r.body.n;
            clients[at] := PortTake(clients[at], r);
        };
    }
}
*)

RECURSIVE Sum(_, _)
Sum(f, keys) == IF keys = {} THEN 0 ELSE LET k == CHOOSE k \in keys : TRUE IN f[k] + Sum(f, keys \ {k})
Total(f) == Sum(f, DOMAIN f)

(* What has left an account of ledger l, and is in no other yet. *)
OnItsWay(l) ==
    Total([id \in DOMAIN outgoing[l] |->
        LET t == outgoing[l][id] IN IF t.committed /\ <<l, id>> \notin DOMAIN incoming[t.to] THEN 0 ELSE t.amount])

MoneyIsConserved == Total([l \in Ledger |-> Total(balance[l]) + OnItsWay(l)]) = Ledgers * Accounts * Opening
NoOverdraft == \A l \in Ledger, a \in Account : balance[l][a] >= 0

(* Once all is settled, the balances are those of the orders that were committed, and of some of unknown outcome. *)
Settled == \A l \in Ledger : DOMAIN outgoing[l] = {} /\ DOMAIN incoming[l] = {}
Gain(o, l) == (IF o.to = l THEN o.amount ELSE 0) - (IF o.at = l THEN o.amount ELSE 0)
RepliesAreTrue ==
    Settled => \E applied \in SUBSET DOMAIN Orders :
        /\ \A c \in DOMAIN Orders : outcome[c] # "none" => (c \in applied <=> outcome[c] = "committed")
        /\ \A l \in Ledger : Total(balance[l]) = Accounts * Opening + Total([c \in applied |-> Gain(Orders[c], l)])

Order(at, to, payee, amount) == [op |-> "transfer", account |-> 1, at |-> at, to |-> to, payee |-> payee, amount |-> amount]
Crossing == 101 :> Order(1, 2, 1, 1) @@ 102 :> Order(2, 1, 1, 2)
OneWay == 101 :> Order(1, 2, 1, 1) @@ 102 :> Order(1, 2, 2, 1)

(* Orders that move no money, and the answer that each must get. *)
Ask(op, account, amount, due) == [op |-> op, account |-> account, at |-> 1, to |-> 2, payee |-> 1, amount |-> amount, due |-> due]
Idle ==
    101 :> Ask("open", 1, 0, <<"ok", 0>>) @@ 102 :> Ask("balance", 1, 0, <<"ok", Opening>>) @@
    103 :> Ask("balance", Accounts + 1, 0, <<"refused", 0>>) @@
    104 :> Ask("transfer", 1, 0, <<"refused", 0>>) @@ 105 :> Ask("transfer", 1, Opening + 1, <<"refused", 0>>)
AnswersAreDue == \A c \in DOMAIN Orders : outcome[c] # "none" => <<outcome[c], told[c]>> = Orders[c].due

CommittedAcrossFault == FaultsSoFar > 0 /\ \E c \in DOMAIN Orders : outcome[c] = "committed"
AbortedWhilePrepared == \E c \in DOMAIN Orders : outcome[c] = "aborted" /\ \E l \in Ledger : DOMAIN incoming[l] # {}
=============================================================================
