-------------------------------- MODULE paxos --------------------------------
(* Paxos for one value, after Lamport. Every message that was ever sent      *)
(* stays in msgs, and anyone may read any of them at any time.               *)
EXTENDS Integers, FiniteSets

CONSTANTS Acceptor, Proposer, Wish, MaxBallot   \* proposers are 1..n, and Wish[p] is the value that p wants

Majority(senders) == 2 * Cardinality(senders) > Cardinality(Acceptor)
NoValue == ""

(* --algorithm paxos {
    variables
        msgs = {},
        promised = [a \in Acceptor |-> 0],
        vote = [a \in Acceptor |-> [ballot |-> 0, value |-> NoValue]];

    define {
        Sent(type, b) == {m \in msgs : m.type = type /\ m.ballot = b}
        Latest(promises) == (CHOOSE p \in promises : \A q \in promises : p.vote.ballot >= q.vote.ballot).vote
    }

    macro Send(m) { msgs := msgs \cup {m}; }

    \* Proposer p owns the ballots p, p + n, p + 2n and so on.
    macro Prepare() {
        with (b = IF ballot = 0 THEN self ELSE ballot + Cardinality(Proposer)) {
            await b <= MaxBallot;
            ballot := b;
            Send([type |-> "prepare", ballot |-> b]);
        };
    }

    \* Only this proposer sends its own proposals, so it can tell that there is none.
    macro Propose() {
        await ~\E m \in msgs : m.type = "propose" /\ m.by = self /\ m.ballot = ballot;
        with (promises \in SUBSET Sent("promise", ballot)) {
            await Majority({p.by : p \in promises});
            Send([type |-> "propose", ballot |-> ballot, by |-> self,
                  value |-> IF Latest(promises).ballot = 0 THEN Wish[self] ELSE Latest(promises).value]);
        };
    }

    macro Learn() {
        with (votes \in SUBSET Sent("accept", ballot)) {
            await Majority({v.by : v \in votes});
            chosen := (CHOOSE v \in votes : TRUE).value;
        };
    }

    process (Lead \in Proposer)
    variables ballot = 0, chosen = NoValue;
    {
    lead:
        while (chosen = NoValue) {
            either { Prepare(); } or { Propose(); } or { Learn(); }
        }
    }

    process (Accept \in Acceptor) {
    accept:
        while (TRUE) {
            with (m \in msgs) {
                either {
                    await m.type = "prepare" /\ m.ballot > promised[self];
                    Send([type |-> "promise", ballot |-> m.ballot, by |-> self, vote |-> vote[self]]);
                } or {
                    await m.type = "propose" /\ m.ballot >= promised[self];
                    vote[self] := [ballot |-> m.ballot, value |-> m.value];
                    Send([type |-> "accept", ballot |-> m.ballot, by |-> self, value |-> m.value]);
                };
                promised[self] := m.ballot;
            }
        }
    }
} *)

Decided == {m.value : m \in {m \in msgs : m.type = "accept" /\ Majority({v.by : v \in Sent("accept", m.ballot)})}}
Agreement == Cardinality(Decided) <= 1
LearnersAreRight == \A p \in Proposer : chosen[p] # NoValue => chosen[p] \in Decided

ModelWish == <<"tea", "coffee">>
=============================================================================
