------------------------------ MODULE Payments ------------------------------
(* Only for the model: transfers among three groups, whose messages come in  *)
(* any order that the library allows. Beside them runs one server, `truth`,  *)
(* on which each transfer is one step between its request and its reply.     *)
(* Clients get that server's replies, so they are strictly serializable.     *)
EXTENDS Specification, Sequential

CONSTANT MostRequests

VARIABLES state, truth,
          menu, asks,  \* what clients may send, and how much they have
          owed,        \* for each token, its request, and the true reply once it has happened
          missed,      \* tokens whose clients still wait, since a reversal made their settles answer nobody
          firsts,      \* the true reply to each request whose id is used
          wrong,       \* the last step gave another reply, or counted a forgotten settle
          reversed     \* an upgrade was reversed

Pay(from, to, amount) == Design!Cmd("transfer", <<from, "", "0", to, amount>>)
PayOnce(from, to, amount) == Design!Cmd("transfer", <<from, to \o amount, "9", to, amount>>)
Ask(op, words) == Design!Cmd(op, words)
Most == "9223372036854775807"

Scenes == {
    [strings |-> [a |-> "2", b |-> "1"], brief |-> {},
     menu |-> {PayOnce("a", "b", "1"), Pay("a", "c", "2"), Pay("a", "c", "1"), Pay("b", "a", "1"), Pay("a", "{a}d", "1"), Ask("decrby", <<"a", "1">>)}],
    [strings |-> [a |-> "2", b |-> "x"] @@ "{a}d" :> "x", brief |-> {},
     menu |-> {PayOnce("a", "b", "2"), PayOnce("a", "c", "1"), Pay("b", "a", "1"), Pay("a", "{a}d", "1"), Ask("del", <<"b">>)}],
    [strings |-> [a |-> "2", b |-> Most], brief |-> {},
     menu |-> {PayOnce("a", "b", "1"), Pay("a", "b", "2"), Pay("b", "c", "1"), Pay("a", "a", "1")}],
    [strings |-> [a |-> "2", b |-> "1"], brief |-> {"a"},
     menu |-> {PayOnce("a", "b", "1"), Pay("a", "c", "2"), Pay("b", "a", "1")}]}

Opening(scene) == MachineState(scene.strings, [p \in {ExpiryPlace(k) : k \in scene.brief} |-> PackInt(1)], 1)

Init == \E scene \in Scenes :
    /\ state = Opening(scene) /\ truth = state
    /\ menu = scene.menu /\ asks = 0 /\ owed = <<>> /\ missed = {} /\ firsts = <<>> /\ wrong = FALSE /\ reversed = FALSE

(* The expiry of a locked key waits. *)
Aged(server, s) == WithoutLapsed(server, {k \in DOMAIN server.strings : ~IsLocked(s, k)})

(* The transfer c happens now, unless the groups put it off for another. *)
Happens(c, isPutOff) == IF isPutOff THEN [state |-> truth, reply |-> StillLocked] ELSE TRANSFER(truth, c.key, c.args[3], c.args[4])
Noted(c, reply) == IF c.args[1] = "" \/ reply = StillLocked THEN firsts ELSE firsts @@ c :> reply

(* Release 0.5.0 repeats an "ok" with what Receipts.tla has put in it, which no client sees. *)
Heard(reply) == IF reply.kind = "ok" THEN Ok ELSE reply

Request(c) ==
    LET ran == Performed(state, c)
        twins == {t \in DOMAIN owed : owed[t].request = c /\ c.args[1] # ""}
        true == IF c.op = "transfer" THEN Happens(c, ran.reply = StillLocked /\ owed # <<>>) ELSE Specified(truth, c)
    IN /\ asks < MostRequests /\ asks' = asks + 1 /\ (c.op \in LockingOps \/ ~IsLocked(state, c.key)) /\ state' = ran.state
       /\ UNCHANGED missed
       /\ CASE twins # {}           -> wrong' = (ran.reply \notin {Pending(t) : t \in twins}) /\ UNCHANGED <<truth, owed, firsts>>
            [] c \in DOMAIN firsts  -> wrong' = (Heard(ran.reply) # firsts[c]) /\ UNCHANGED <<truth, owed, firsts>>
            [] IsPending(ran.reply) -> /\ owed' = owed @@ ran.reply.items[1][1] :> [request |-> c, reply |-> Null, begun |-> state.now]
                                       /\ wrong' = (owed' = owed) /\ UNCHANGED <<truth, firsts>>
            [] OTHER                -> /\ truth' = true.state /\ wrong' = (ran.reply # true.reply) /\ UNCHANGED owed
                                       /\ firsts' = IF c.op = "transfer" THEN Noted(c, true.reply) ELSE firsts

(* A transfer happens as its credit runs, or else as it is answered. A leader of release 0.5.0 may not have noticed the time since before it began. *)
Deliver(i) == \E lag \in 0..1 :
    LET m == UnderWay(state)[i]
        token == IF m.args[6] \in DOMAIN owed THEN m.args[6] ELSE LET parts == Unpack(m.args[6]) IN Pack(SubSeq(parts, 1, Len(parts) - 1))
        answered == IF Since(state, "_fixes") THEN token ELSE m.args[6]
        debt == owed[token]
        before == WithoutLapsed([state EXCEPT !.now = @ - lag], Keys(m))
        told == SelectSeq(Stepped(before, m).effects, LAMBDA e : e.space = "replies")
        did == Delivered(before, i)
        isCredit == m.key # debt.request.key
        verdict == IF isCredit THEN UnderWay(did.state)[Len(Transit(did.state))].args[7] ELSE ResolvedTo(told[1]).text
        isNow == debt.reply = Null /\ (isCredit \/ told # <<>>)
        true == IF isNow THEN Happens(debt.request, verdict = StillLocked.text) ELSE [state |-> truth, reply |-> debt.reply]
    IN /\ lag = 0 \/ (isCredit /\ debt.begun = 2 /\ ~Since(state, "_fixes"))
       /\ \A j \in 1..i - 1 : Unpack(Transit(state)[j])[1] # Unpack(Transit(state)[i])[1] \/ SlotOf(UnderWay(state)[j]) # SlotOf(m)
       /\ state' = [did.state EXCEPT !.now = state.now] /\ truth' = Aged(true.state, state') /\ UNCHANGED asks
       /\ firsts' = IF isNow THEN Noted(debt.request, true.reply) ELSE firsts
       /\ owed' = IF told = <<>> THEN [owed EXCEPT ![token].reply = true.reply] ELSE Remove(owed, token)
       /\ missed' = IF told # <<>> /\ answered # token THEN missed \cup {token} ELSE missed
       /\ wrong' = (did.reply # Ok \/ told \notin {<<>>, <<Resolve(answered, true.reply)>>})

Tick == /\ state.now = 1 /\ truth.rows # <<>> /\ UNCHANGED <<asks, owed, missed, firsts, wrong>>
        /\ state' = [state EXCEPT !.now = 2] /\ truth' = Aged([truth EXCEPT !.now = 2], state)

(* The settles of first requests that `trust` has taken back. The clock stands still, so the same request then has the same slip. *)
Forgotten ==
    LET asked == UNION {{Performed(After(Opening(scene), Reborn(<<>>, "earlier")), c).state : c \in scene.menu} : scene \in Scenes}
    IN {UnderWay(credited)[1] : credited \in {Delivered(s, 1).state : s \in {t \in asked : Transit(t) # <<>>}}}

DeliverForgotten == \E m \in Forgotten :
    Since(state, "_fixes") /\ wrong' = (Stepped(state, m) # Does(Ok, <<>>)) /\ UNCHANGED <<state, truth, asks, owed, missed, firsts>>

(* An upgrade is reversed, or made again once those clients have given up. Such a run has two requests fewer. *)
Switch == \E lacks \in (Arrears \cup {{"_fixes"}}) \ {state.lacks} :
    /\ asks' = (IF reversed THEN asks ELSE asks + 2) /\ asks' <= MostRequests
    /\ state' = [state EXCEPT !.lacks = lacks] /\ reversed' = TRUE /\ missed' = {} /\ UNCHANGED <<truth, owed, firsts, wrong>>

Next == /\ UNCHANGED menu
        /\ Switch \/ (UNCHANGED reversed /\ (Tick \/ DeliverForgotten \/ (\E c \in menu : Request(c)) \/ \E i \in DOMAIN Transit(state) : Deliver(i)))
Spec == Init /\ [][Next]_<<state, truth, menu, asks, owed, missed, firsts, wrong, reversed>>

RepliesAreTrue == ~wrong /\ missed \cap DOMAIN owed = {}

(* So any other command, which waits for locks, finds the truth. *)
UnlockedKeysAreTrue ==
    LET Seen(s, k) == <<LookupString(s, k), IF HasString(s, k) /\ Expires(s, k) THEN ExpiryOf(s, k) ELSE 0>>
    IN \A k \in DOMAIN state.strings \cup DOMAIN truth.strings : IsLocked(state, k) \/ Seen(state, k) = Seen(truth, k)

(* A read without a key waits for no lock. *)
TheSameKeysExist == DOMAIN Swept(state).strings = DOMAIN truth.strings

(* A group that has given vouchers up does not drop those that it has. *)
TransfersEnd ==
    Transit(state) = <<>> => /\ owed = <<>>
                             /\ \A p \in DOMAIN state.rows : TableOf(p) \in {ExpiryTable, AlarmTable, IdTable} \/ (reversed /\ TableOf(p) = "v")
=============================================================================
