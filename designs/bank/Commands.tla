------------------------------ MODULE Commands ------------------------------
(* A bank, as one sequential machine. Money comes from accounts that have    *)
(* credit, so all balances add up to 0. A hold sets money aside for a while. *)
EXTENDS StateMachine

Accounts == INSTANCE Table WITH Name <- "a", Key <- STRING, Row <- [balance: Int, held: Int, credit: Int]
Holds    == INSTANCE Table WITH Name <- "h", Key <- STRING \X STRING, Row <- [to: STRING, amount: Int]

Free(account) == account.balance - account.held + account.credit
IsLimited(s, k) == LET a == Accounts!Get(s, k) IN AddFits(a.balance - a.held, a.credit) \/ ~Since(s, "_fixes")  \* or Free passes every integer
Add(s, k, balance, held) == Accounts!Put(k, [Accounts!Get(s, k) EXCEPT !.balance = @ + balance, !.held = @ + held])

Open(s, k, credit) ==
    IF Accounts!Has(s, k) THEN Fails("ERR the account exists")
    ELSE Does(Ok, <<Accounts!Put(k, [balance |-> 0, held |-> 0, credit |-> credit])>>)

Spend(s, op, from, to, amount, hold, seconds) ==
    CASE ~Accounts!Has(s, from) \/ ~Accounts!Has(s, to) -> Fails("ERR no such account")
      [] from = to                             -> Fails("ERR the two accounts are the same")
      [] IsLimited(s, from) /\ Free(Accounts!Get(s, from)) < amount  -> Fails("NOFUNDS the account has less than that")
      [] op = "transfer"                       -> Does(Ok, <<Add(s, from, -amount, 0), Add(s, to, amount, 0)>>)
      [] Holds!Has(s, hold)                    -> Fails("ERR the hold exists")
      [] OTHER -> Does(Ok, <<Add(s, from, 0, amount), Holds!Put(hold, [to |-> to, amount |-> amount]),
                             Alarm(s.now + 1000 * seconds, Cmd("void", hold))>>)

(* Money for another slot leaves at once and arrives later. It comes back if the payee cannot take it. *)
Wire(s, from, to, amount) ==
    CASE ~Accounts!Has(s, from)               -> Fails("ERR no such account")
      [] IsLimited(s, from) /\ Free(Accounts!Get(s, from)) < amount -> Fails("NOFUNDS the account has less than that")
      [] OTHER -> Does(Ok, <<Add(s, from, -amount, 0), Send(Cmd("credit", <<to, from, FromInt(amount)>>))>>)

Credit(s, to, from, amount) ==
    IF Accounts!Has(s, to) /\ AddFits(Accounts!Get(s, to).balance, amount) THEN Does(Ok, <<Add(s, to, amount, 0)>>)
    ELSE Does(Ok, <<Send(Cmd("credit", <<from, to, FromInt(amount)>>))>>)

Release(s, op, from, hold) ==
    LET h == Holds!Get(s, hold)
        end == <<Holds!Drop(hold), Cancel(Cmd("void", hold))>>
    IN CASE ~Holds!Has(s, hold) -> Fails("ERR no such hold")
         [] op = "void"    -> Does(Ok, end \o <<Add(s, from, 0, -h.amount)>>)
         [] op = "capture" -> Does(Ok, end \o <<Add(s, from, -h.amount, -h.amount), Add(s, h.to, h.amount, 0)>>)

Step(s, c) ==
    CASE c.op = "open"                 -> Open(s, c.key, ToInt(c.args[1]))
      [] c.op = "credit"               -> Credit(s, c.key, c.args[1], ToInt(c.args[2]))
      [] c.op = "transfer" /\ ClusterSlot(c.args[1]) # ClusterSlot(c.key) -> Wire(s, c.key, c.args[1], ToInt(c.args[2]))
      [] c.op \in {"transfer", "hold"} -> Spend(s, c.op, c.key, c.args[1], ToInt(c.args[2]), <<c.key, c.args[3]>>, ToInt(c.args[4]))
      [] c.op \in {"capture", "void"}  -> Release(s, c.op, c.key, <<c.key, c.args[1]>>)

TimedOps == {"hold"}
AlarmOps == {"void"}
MessageOps == {"credit"}

IsRead(c) == c.op \in {"balance", "held"}
Query(s, c) ==
    LET account == Accounts!Get(s, c.key)
    IN IF ~Accounts!Has(s, c.key) THEN Null ELSE Number(IF c.op = "held" THEN account.held ELSE account.balance)

(***************************** Only for the model ****************************)

Examples ==
    {Cmd("open", <<"ann", "2">>), Cmd("open", <<"{ann}bob", "0">>)}
    \cup {Cmd(op, <<k>>) : op \in {"balance", "held"}, k \in {"ann", "{ann}bob"}}
    \cup {Cmd("transfer", <<from, to, n>>) : from, to \in {"ann", "{ann}bob"}, n \in {"1", "2"}}
    \cup {Cmd("hold", <<from, to, n, id, "1">>) : from, to \in {"ann", "{ann}bob"}, n \in {"1", "2"}, id \in {"x", "y"}}
    \cup {Cmd(op, <<k, id>>) : op \in {"capture", "void"}, k \in {"ann", "{ann}bob"}, id \in {"x", "y"}}
    \cup {Cmd("open", <<"cy", "0">>), Cmd("transfer", <<"ann", "cy", "1">>), Cmd("transfer", <<"cy", "ann", "1">>)}
Depth == 8
Delays == {600}

Wired(s) == SumOver(DOMAIN UnderWay(s), LAMBDA i : ToInt(UnderWay(s)[i].args[2]))
View(s) == [accounts |-> Accounts!All(s), holds |-> Holds!All(s), wired |-> Wired(s)]

Invariants(s) ==
    LET accounts == Accounts!All(s)
        holds == Holds!All(s)
    IN [NoOverdraft      |-> \A k \in DOMAIN accounts : accounts[k].balance - accounts[k].held >= -accounts[k].credit,
        MoneyIsConserved |-> SumOver(DOMAIN accounts, LAMBDA k : accounts[k].balance) + Wired(s) = 0,
        HoldsTimeOut     |-> \A h \in DOMAIN holds : HasAlarm(s, Cmd("void", h)),
        HoldsAreCovered  |-> \A k \in DOMAIN accounts :
                                accounts[k].held = SumOver({h \in DOMAIN holds : h[1] = k}, LAMBDA h : holds[h].amount)]
=============================================================================
