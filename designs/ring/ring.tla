-------------------------------- MODULE ring --------------------------------
(* Election on a ring, after Chang and Roberts. A node that stands sends its *)
(* rank round the ring, and a higher candidate swallows it. The node that    *)
(* gets its own rank back has won, and tells the others.                     *)
EXTENDS Naturals, Sequences

CONSTANTS N, Rank   \* Rank[n] is the rank of node n
Node == 1..N
After(n) == (n % N) + 1

ASSUME \A a, b \in Node : Rank[a] = Rank[b] => a = b

(* --algorithm ring {
    variable wire = [n \in Node |-> <<>>];

    macro Pass(message) {
        wire[self] := Tail(wire[self]) || wire[After(self)] := Append(wire[After(self)], message);
    }

    fair process (Member \in Node)
    variables stands \in BOOLEAN, winner = 0;
    {
    stand:
        if (stands) {
            wire[After(self)] := Append(wire[After(self)], [kind |-> "vote for", node |-> self]);
        };
    listen:
        while (winner = 0) {
            await wire[self] # <<>>;
            with (m = Head(wire[self])) {
                if (m.kind = "elected") {
                    winner := m.node;
                    Pass(m);
                } else if (m.node = self) {
                    winner := self;
                    Pass([kind |-> "elected", node |-> self]);
                } else if (stands /\ Rank[self] > Rank[m.node]) {
                    wire[self] := Tail(wire[self]);
                } else {
                    Pass(m);
                }
            }
        }
    }
} *)

Candidates == {n \in Node : stands[n]}
BestWins == \A n \in Node : winner[n] # 0 => stands[winner[n]] /\ \A c \in Candidates : Rank[c] <= Rank[winner[n]]
AllLearn == Candidates # {} ~> \A n \in Node : winner[n] # 0

ModelRank == <<2, 4, 1, 3>>
=============================================================================
