-------------------------------- MODULE lock --------------------------------
(* A lock with fencing tokens, and a vault that it guards.                   *)
(*                                                                           *)
(* Any keeper grants the lock, once a majority has promised its token. A     *)
(* lease ends by a timer, so two clients can believe that they hold the      *)
(* lock. That does no harm: tokens rise, and the vault refuses a token that  *)
(* is below one that it has seen. No node may lose its disk.                 *)
EXTENDS Integers, FiniteSets, Instep

CONSTANT Keepers
CONSTANTS Expiries, Clients, Homes   \* bounds of the model

Keeper == 1..Keepers
VaultId == Keepers + 1
Majority == Keepers \div 2 + 1

(* The least token above t that belongs to keeper k. *)
NextToken(t, k) == t + 1 + ((k - t - 1) % Keepers)

Answer(r, ok, n) == [conn |-> r.conn, seq |-> r.seq, body |-> [ok |-> ok, n |-> n]]
Message(kind, from, token, seen) == [kind |-> kind, from |-> from, token |-> token, seen |-> seen]
Conn(client, op) == 10 * client + CASE op = "acquire" -> 1 [] op = "read" -> 2 [] op = "write" -> 3 [] OTHER -> 4

(*
--mpcal lock {
    macro Promise(token) {
        promised := token;
        holder := token;
        lease := TRUE;
    }

    macro Release(token) {
        if (holder = token) { holder := 0; };
        cast := [to |-> Keeper \ {self}, body |-> Message("release", self, token, 0)];
    }

    macro GiveUp() {
        port[self] := Answer(caller, FALSE, 0);
        Release(asking);
        asking := 0;
    }

    \* One request for the lock is open at a time. Others wait in the port.
    macro Serve() {
        await asking = 0;
        with (r = port[self]) {
            if (r.body.op = "acquire" /\ holder = 0) {
                asking := NextToken(promised, self);
                Promise(asking);
                ayes := {self};
                caller := [conn |-> r.conn, seq |-> r.seq];
                cast := [to |-> Keeper \ {self}, body |-> Message("ask", self, asking, 0)];
            } else if (r.body.op = "release") {
                Release(r.body.token);
                port[self] := Answer(r, TRUE, 0);
            } else {
                port[self] := Answer(r, FALSE, 0);
            };
        };
    }

    macro Hear() {
        with (m = net[self]) {
            if (m.kind = "ask" /\ holder = 0 /\ m.token > promised) {
                Promise(m.token);
                net[m.from] := Message("yes", self, m.token, 0);
            } else if (m.kind = "ask") {
                net[m.from] := Message("no", self, m.token, promised);
            } else if (m.kind = "release") {
                if (holder = m.token) { holder := 0; };
            } else if (m.token = asking /\ m.kind = "yes") {
                ayes := ayes \cup {m.from};
            } else if (m.token = asking) {
                if (m.seen > promised) { promised := m.seen; };
                GiveUp();
            };
        };
    }

    macro Grant() {
        await asking # 0 /\ Cardinality(ayes) >= Majority;
        port[self] := Answer(caller, TRUE, asking);
        asking := 0;
    }

    macro Expire() {
        await holder # 0 \/ asking # 0;
        await lease;
        holder := 0;
        if (asking # 0) { GiveUp(); };
    }

    archetype AKeeper(ref net[_], ref cast, ref port[_], ref lease)
    variables
        promised = 0,  \* @durable @status It promises only higher tokens.
        holder = 0,    \* @durable @status The token whose lease is running, or 0.
        asking = 0,    \* The token for which it gathers promises, or 0.
        ayes = {},
        caller = [conn |-> 0, seq |-> 0];
    {
    keep:
        while (TRUE) {
            either { Grant(); } or { Hear(); } or { Expire(); } or { Serve(); };
        };
    }

    archetype AVault(ref port[_])
    variables
        fence = 1,  \* @durable @status The least token that it accepts.
        value = 0;  \* @durable @status
    {
    guard:
        while (TRUE) {
            with (r = port[self]) {
                if (r.body.op \in {"read", "write"} /\ r.body.token >= fence) {
                    fence := r.body.token;
                    if (r.body.op = "write") { value := r.body.value; };
                    port[self] := Answer(r, TRUE, value);
                } else {
                    port[self] := Answer(r, FALSE, 0);
                };
            };
        };
    }

    (* The rest is only in the model. Each client adds 1 to the vault's value. *)

    macro Ask() {
        await node = 0;
        with (n \in IF op = "acquire" THEN Homes[self] ELSE IF op = "release" THEN {home} ELSE {VaultId}) {
            clients[n] := PortSend(clients[n], Conn(self, op), 0, [op |-> op, token |-> token, value |-> sum]);
            node := n;
        };
        if (op = "acquire") { home := node; earlier := granted; };
    }

    macro Collect() {
        await node # 0;
        with (r \in PortReplies(clients[node], Conn(self, op))) {
            clients[node] := PortTake(clients[node], r);
            node := 0;
            if (~r.body.ok \/ op = "release") {
                goto Done;
            } else if (op = "acquire") {
                token := r.body.n;
                granted := granted \cup {token};
                op := "read";
            } else if (op = "read") {
                sum := r.body.n + 1;
                op := "write";
            } else {
                added := added + 1;
                op := "release";
            };
        };
    }

    variables
        links = Links(Keeper),
        \* @type: {op: Str, token: Int, value: Int} -> {ok: Bool, n: Int};
        clients = Ports(1..VaultId),
        leases = Expiries,
        granted = {},
        added = 0;

    process (Keep \in Keeper) == instance AKeeper(ref links[_], ref links, ref clients[_], ref leases)
        mapping @1[_] via Link
        mapping @2 via Multicast
        mapping @3[_] via Port
        mapping @4 via Timer;

    process (Vault = VaultId) == instance AVault(ref clients[_])
        mapping @1[_] via Port;

    process (Client \in Clients)
    variables op = "acquire", node = 0, home = 0, token = 0, sum = 0, earlier = {};
    {
    client:
        while (TRUE) {
            either { Ask(); } or { Collect(); };
        };
    }
}
*)

(* A token is above all that were granted before it was asked for, and is granted once. *)
TokensRise ==
    \A c \in Clients : token[c] # 0 =>
        /\ \A t \in earlier[c] : t < token[c]
        /\ \A d \in Clients \ {c} : token[d] # token[c]

NoUpdateIsLost == value >= added

(* While no lease ends early, one client at most is between its grant and its release. *)
Inside == {c \in Clients : op[c] \in {"read", "write"}}
ExclusiveWhileLeased == leases = Expiries => Cardinality(Inside) <= 1

TwoHomes == [c \in Clients |-> {c - 100}]

TwoInside == Cardinality(Inside) = 2
Fenced == \E c \in Clients : pc[c] = "Done" /\ op[c] = "write"
BothAddedAcrossFault == added = 2 /\ FaultsSoFar > 0
=============================================================================
