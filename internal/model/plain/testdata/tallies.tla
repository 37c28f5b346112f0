\* A bag that has every message as a key, and mailboxes with two keys of which one is a name.
\* ends with: pongs = 2
---- MODULE tallies ----
EXTENDS Naturals
Node == {"left", "right"}
Other(n) == CHOOSE o \in Node : o # n
(* --algorithm tallies {
    variables pings = [n \in Node |-> [k \in {"soft", "loud"} |-> 0]], box = [kind \in {"pong", "spare"} |-> [n \in Node |-> {}]];
    fair process (player \in Node) variables sent = 0, served = 0, pongs = 0; {
    play: while (pongs < 2 \/ served < 2) {
              either { await sent < 2; sent := sent + 1; with (k \in {"soft", "loud"}) pings[Other(self)][k] := @ + 1 }
              or { with (k \in {k \in {"soft", "loud"} : pings[self][k] > 0}) pings[self][k] := @ - 1;
                   served := served + 1;
                   box["pong"][CHOOSE o \in Node : o # self] := @ \union {served} }
              or { with (m \in box["pong"][self]) box["pong"][self] := @ \ {m}; pongs := pongs + 1 }
          }
    }
} *)
NoMoreThanSent == \A n \in Node : pongs[n] <= sent[n]
====
---- CONFIG tallies ----
INVARIANT NoMoreThanSent
PROPERTY Termination
====
