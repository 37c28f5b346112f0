\* One set of all messages, a process for each ballot, quorums, model values beside numbers, and overridden definitions.
\* ends with: top = 1
---- MODULE ballots ----
EXTENDS Integers, TLC
CONSTANTS Value, Voter, Quorum, x1, x2, x3
Ballot == Nat
Blank == CHOOSE v : v \notin Value
(* --algorithm ballots {
    variables top = [a \in Voter |-> -1], last = [a \in Voter |-> -1], val = [a \in Voter |-> Blank], board = {};
    define {
        posted(t, b) == {m \in board : m.type = t /\ m.bal = b}
        Safe(Q, b, v) ==
            LET said == {m \in posted("promise", b) : m.by \in Q}
            IN /\ \A a \in Q : \E m \in said : m.by = a
               /\ \/ \A m \in said : m.last = -1
                  \/ \E m \in said : m.val = v /\ \A n \in said : m.last >= n.last
    }
    macro Post(m) { board := board \cup {m} }
    process (voter \in Voter) {
    v: while (TRUE) {
           with (b \in Ballot) {
               either { when b > top[self] /\ posted("call", b) # {};
                        top[self] := b;
                        Post([type |-> "promise", by |-> self, bal |-> b, last |-> last[self], val |-> val[self]]) }
               or { when b >= top[self];
                    with (m \in posted("offer", b)) {
                        top[self] := b; last[self] := b; val[self] := m.val;
                        Post([type |-> "vote", by |-> self, bal |-> b, val |-> m.val]) } }
           }
       }
    }
    process (chair \in Ballot) {
    c: while (TRUE) {
           either Post([type |-> "call", bal |-> self])
           or with (S \in SUBSET Value) {
                  when \A w \in S : \E Q \in Quorum : Safe(Q, self, w);
                  board := board \cup {[type |-> "safe", bal |-> self, val |-> w] : w \in S} }
           or with (w \in Value) {
                  when posted("offer", self) = {} /\ [type |-> "safe", bal |-> self, val |-> w] \in board;
                  Post([type |-> "offer", bal |-> self, val |-> w]) }
       }
    }
} *)
Voters == {x1, x2, x3}
Pairs == {{x1, x2}, {x1, x3}, {x2, x3}}
Two == 0..1
Won == {w \in Value : \E b \in Ballot, Q \in Quorum : \A a \in Q : [type |-> "vote", by |-> a, bal |-> b, val |-> w] \in board}
Agreement == \A a, b \in Won : a = b
Alike == Permutations(Value) \cup Permutations(Voters)
====
---- CONFIG ballots ----
CONSTANTS x1 = x1  x2 = x2  x3 = x3  Value = {v1, v2}  Voter <- Voters  Quorum <- Pairs  Ballot <- Two  Blank = Blank
INVARIANT Agreement
SYMMETRY Alike
====
