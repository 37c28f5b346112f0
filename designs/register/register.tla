------------------------------ MODULE register ------------------------------
(* A variable that several nodes share. Any node reads and changes it in one *)
(* atomic update, as long as a majority is up. There is no leader: each      *)
(* update is a round of Paxos on the value itself. Update says what the      *)
(* updates are. No node may lose its disk.                                   *)
EXTENDS Integers, FiniteSets, Instep, Linearizable

CONSTANT Replicas
CONSTANTS Timeouts, Orders   \* bounds of the model

Node == 1..Replicas
Majority == Replicas \div 2 + 1

Update(v, b) ==
    CASE b.op = "add" /\ AddFits(v, b.n) -> v + b.n
      [] b.op = "swap" /\ v = b.expect   -> b.n
      [] OTHER                           -> v

(* The least ballot above b that belongs to node n. *)
NextBallot(b, n) == b + 1 + ((n - b - 1) % Replicas)
Message(kind, from, ballot, seen, value) == [kind |-> kind, from |-> from, ballot |-> ballot, seen |-> seen, value |-> value]
Outcome(result, old) == [result |-> result, old |-> old]
Result(v, b) == IF b.op = "swap" \/ (AddFits(v, b.n) /\ b.op = "add") THEN "ok" ELSE "invalid"
Specified(v, b) == [state |-> Update(v, b), reply |-> Outcome(Result(v, b), v)]

(*
--mpcal register {
    macro Finish(outcome) {
        port[self] := [conn |-> request.conn, seq |-> request.seq, body |-> outcome];
        phase := "idle";
    }

    \* Once it has asked others to accept a value, a later round may adopt that value.
    macro GiveUp() { Finish(Outcome(IF phase = "prepare" THEN "busy" ELSE "unknown", 0)); }

    macro Serve() {
        await phase = "idle";
        request := port[self];
        ballot := NextBallot(promised, self);
        promised := ballot;
        newest := accepted;
        old := value;
        ayes := {self};
        phase := "prepare";
        patience := TRUE;
        cast := [to |-> Node \ {self}, body |-> Message("prepare", self, ballot, 0, 0)];
    }

    macro Advance() {
        await phase # "idle" /\ Cardinality(ayes) >= Majority;
        if (phase = "accept") {
            Finish(Outcome(Result(old, request.body), old));
        } else if (promised > ballot) {
            GiveUp();
        } else {
            accepted := ballot;
            value := Update(old, request.body);
            ayes := {self};
            phase := "accept";
            cast := [to |-> Node \ {self}, body |-> Message("accept", self, ballot, 0, value)];
        };
    }

    macro Hear() {
        with (m = net[self]) {
            if (m.kind \in {"prepare", "accept"} /\ m.ballot < promised) {
                net[m.from] := Message("no", self, m.ballot, promised, 0);
            } else if (m.kind = "prepare") {
                promised := m.ballot;
                net[m.from] := Message("promised", self, m.ballot, accepted, value);
            } else if (m.kind = "accept") {
                promised := m.ballot;
                accepted := m.ballot;
                value := m.value;
                net[m.from] := Message("accepted", self, m.ballot, 0, 0);
            } else if (phase # "idle" /\ m.ballot = ballot) {
                if (m.kind = "no") {
                    if (m.seen > promised) { promised := m.seen; };
                    GiveUp();
                } else if (m.kind = "accepted") {
                    ayes := ayes \cup {m.from};
                } else if (phase = "prepare") {
                    ayes := ayes \cup {m.from};
                    if (m.seen > newest) { newest := m.seen; old := m.value; };
                };
            };
        };
    }

    macro TimeOut() {
        await phase # "idle";
        await patience;
        GiveUp();
    }

    archetype Replica(ref net[_], ref cast, ref port[_], ref patience)
    variables
        promised = 0,  \* @durable It takes part in no lower ballot.
        accepted = 0,  \* @durable The ballot of value.
        value = 0,     \* @durable @status
        phase = "idle",
        request,
        ballot = 0,
        ayes = {},
        newest = 0,    \* The highest ballot that those in ayes had accepted,
        old = 0;       \* and its value.
    {
    share:
        while (TRUE) {
            either { Advance(); } or { Hear(); } or { TimeOut(); } or { Serve(); };
        };
    }

    variables
        links = Links(Node),
        \* @type: {op: Str, n: Int, expect: Int} -> {result: Str, old: Int};
        clients = Ports(Node),
        timers = Timeouts,
        monitor = LinInit(0);

    process (Server \in Node) == instance Replica(ref links[_], ref links, ref clients[_], ref timers)
        mapping @1[_] via Link
        mapping @2 via Multicast
        mapping @3[_] via Port
        mapping @4 via Timer;

    \* Only in the model. Each client gives one order.
    process (Client \in DOMAIN Orders)
    variables result = "none";
    {
    order:
        with (o = Orders[self]) {
            clients[o.at] := PortSend(clients[o.at], self, 1, o.body);
            monitor := LinInvoke(monitor, <<self, 1>>, o.body);
        };
    collect:
        with (at = Orders[self].at, r \in PortReplies(clients[at], self), id = <<self, 1>>) {
            clients[at] := PortTake(clients[at], r);
            result := r.body.result;
            monitor := CASE result = "busy"    -> LinRefuse(monitor, id)
                         [] result = "unknown" -> LinUnknown(monitor, id, FALSE)
                         [] OTHER              -> LinReturn(monitor, id, r.body, Specified);
        };
    }
}
*)

HistoryIsLinearizable == LinHolds(monitor)

Order(at, op, n, expect) == [at |-> at, body |-> [op |-> op, n |-> n, expect |-> expect]]
AddAndSwap == 101 :> Order(1, "add", 1, 0) @@ 102 :> Order(2, "swap", 5, 0)
AddAndGuess == 101 :> Order(1, "add", 1, 0) @@ 102 :> Order(2, "subtract", 1, 0)

SomeInvalid == \E c \in DOMAIN Orders : result[c] = "invalid"
BothAcrossFault == FaultsSoFar > 0 /\ \A c \in DOMAIN Orders : result[c] = "ok"
SomeUnknown == \E c \in DOMAIN Orders : result[c] = "unknown"
=============================================================================
