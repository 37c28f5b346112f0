----------------------------- MODULE Mailboxes -----------------------------
(* The operators of the steps that are added to a plain PlusCal design. A    *)
(* design does not extend this module. A box is a set, a bag or a sequence   *)
(* of messages, and kind says which.                                         *)
EXTENDS Integers, Sequences, FiniteSets, TLC

Copies(bag, m) == IF m \in DOMAIN bag THEN bag[m] ELSE 0
BagJoin(a, b) == [m \in DOMAIN a \cup DOMAIN b |-> Copies(a, m) + Copies(b, m)]
NoCopies(bag) == [m \in DOMAIN bag |-> 0]
(* The first disjunct implies the second, and takes no time for each copy.   *)
BagHasRoom(bag, capacity) ==
    LET kinds == Cardinality(DOMAIN bag)
    IN \/ \A m \in DOMAIN bag : bag[m] * kinds < capacity
       \/ Cardinality(UNION {{<<m, i>> : i \in 1..bag[m]} : m \in DOMAIN bag}) < capacity

Join(kind, a, b) ==
    CASE kind = "set" -> a \cup b
      [] kind = "sequence" -> a \o b
      [] kind = "bag" -> BagJoin(a, b)

(* The rest is only in the model. For each slot, here is the box of the      *)
(* messages that have arrived, and onTheWay maps a sender to the boxes that  *)
(* it has sent since, in order.                                              *)
MailStart(boxes) == [s \in DOMAIN boxes |-> [here |-> boxes[s], onTheWay |-> <<>>]]

Lane(slot, from) == IF from \in DOMAIN slot.onTheWay THEN slot.onTheWay[from] ELSE <<>>
WithLane(slot, from, lane) ==
    [slot EXCEPT !.onTheWay = IF Len(lane) = 0 THEN [f \in DOMAIN @ \ {from} |-> @[f]] ELSE (from :> lane) @@ @]

(* A set that is sent again and again would make the model infinite, so a    *)
(* lane holds it once.                                                       *)
Delayed(kind, slot, from, box) ==
    LET lane == Lane(slot, from)
    IN IF kind = "set" /\ (box = {} \/ \E i \in DOMAIN lane : lane[i] = box) THEN slot
       ELSE WithLane(slot, from, Append(lane, box))

(* A slot is slow if its reader can tell when messages arrive. Elsewhere     *)
(* they arrive at once, which allows the most. But a set does not merge a    *)
(* second copy of a message that may come after the first has been removed.  *)
Sent(how, key, slot, from, box) ==
    LET new == IF how.grows THEN box \ slot.here ELSE box
        again == IF how.kind = "set" THEN new \cap slot.here ELSE {}
    IN IF key \in how.slow THEN Delayed(how.kind, slot, from, new)
       ELSE Delayed("set", [slot EXCEPT !.here = Join(how.kind, @, new)], from, IF key \in how.read THEN again ELSE {})

(* What a step sees, and what becomes of the boxes that it leaves.           *)
MailSeen(mail, own, empty) == [s \in DOMAIN mail |-> IF s \in own THEN mail[s].here ELSE empty[s]]
MailAfter(how, mail, own, empty, from, boxes) ==
    [s \in DOMAIN mail |->
        IF s \in own THEN [mail[s] EXCEPT !.here = boxes[s]]
        ELSE IF boxes[s] = empty[s] THEN mail[s]
        ELSE Sent(how, s, mail[s], from, boxes[s])]

Arrived(kind, slot, from) ==
    WithLane([slot EXCEPT !.here = Join(kind, @, Head(Lane(slot, from)))], from, Tail(Lane(slot, from)))

(* Properties see all messages, whether or not they have arrived.            *)
RECURSIVE AllIn(_, _)
AllIn(kind, slot) ==
    IF DOMAIN slot.onTheWay = {} THEN slot.here
    ELSE AllIn(kind, Arrived(kind, slot, CHOOSE from \in DOMAIN slot.onTheWay : TRUE))
MailAll(kind, mail) == [s \in DOMAIN mail |-> AllIn(kind, mail[s])]

RECURSIVE JoinAll(_, _, _, _)
JoinAll(kind, box, boxes, keys) ==
    IF keys = {} THEN box
    ELSE LET key == CHOOSE k \in keys : TRUE IN JoinAll(kind, Join(kind, box, boxes[key]), boxes, keys \ {key})
=============================================================================
