------------------------------- MODULE Askers -------------------------------
(* Clients for the test designs. Each sends a few requests, to any target.   *)
EXTENDS Integers, Sequences, Instep

CONSTANTS Ops, Targets
Clients == {101, 102}
Requests(client) == IF client = 101 THEN 2 ELSE 1
Pipeline == 1

Reply(r, body) == [conn |-> r.conn, seq |-> r.seq, body |-> body]

Idle == [sent |-> 0, node |-> 0, conn |-> 0, next |-> 0, owed |-> 0]

(* What a client in state c can do next, as its new state and the new ports. *)
Moves(client, c, ports) ==
    LET rest == [Idle EXCEPT !.sent = c.sent]
        Ask(d) == {[me |-> [d EXCEPT !.sent = @ + 1, !.owed = @ + 1],
                    ports |-> [ports EXCEPT ![d.node] = PortSend(@, d.conn, d.next + d.owed, op)]] : op \in Ops}
        more == c.sent < Requests(client)
    IN IF c.owed = 0
       THEN IF more THEN UNION {Ask([c EXCEPT !.node = n, !.conn = 10 * client + c.sent]) : n \in Targets} ELSE {}
       ELSE IF ~PortIsOpen(ports[c.node], c.conn) THEN {[me |-> rest, ports |-> ports]}
       ELSE {[me |-> IF c.owed = 1 THEN rest ELSE [c EXCEPT !.next = @ + 1, !.owed = @ - 1],
              ports |-> [ports EXCEPT ![c.node] = PortTake(@, r)]]
                : r \in {x \in PortReplies(ports[c.node], c.conn) : x.seq = c.next}}
            \cup IF more /\ c.owed < Pipeline THEN Ask(c) ELSE {}
=============================================================================
