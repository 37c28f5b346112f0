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
(* messages that have arrived, and onTheWay maps a sender to the letters     *)
(* that it has sent since, in order.                                         *)
MailStart(boxes) == [s \in DOMAIN boxes |-> [here |-> boxes[s], onTheWay |-> <<>>]]

Lane(slot, from) == IF from \in DOMAIN slot.onTheWay THEN slot.onTheWay[from] ELSE <<>>
WithLane(slot, from, lane) ==
    [slot EXCEPT !.onTheWay = IF Len(lane) = 0 THEN [f \in DOMAIN @ \ {from} |-> @[f]] ELSE (from :> lane) @@ @]

Letter(box) == [box |-> box, before |-> {}]

(* A set that is sent again and again would make the model infinite. So a    *)
(* copy of it may leave the lane, and come any number of times before the    *)
(* next letter. The first copy of a row of several sets keeps its place.     *)
Folded(lane, box) ==
    LET copies == {i \in DOMAIN lane : lane[i].box = box}
        longer == Append(lane, Letter(box))
    IN IF Len(lane) \notin copies /\ Cardinality(copies) < 2 THEN longer
       ELSE LET i == CHOOSE i \in copies : \A j \in copies : j <= i
                moved == [longer EXCEPT ![i + 1].before = @ \cup lane[i].before \cup {box}]
            IN SubSeq(moved, 1, i - 1) \o SubSeq(moved, i + 1, Len(moved))

(* A second copy adds nothing to a set that only grows. A send is counted if *)
(* it cannot be repeated for ever.                                           *)
Delayed(how, counted, slot, from, box) ==
    LET lane == Lane(slot, from)
    IN IF how.kind = "set" /\ (box = {} \/ (how.grows /\ \E i \in DOMAIN lane : lane[i].box = box)) THEN slot
       ELSE WithLane(slot, from, IF how.kind = "set" /\ ~counted THEN Folded(lane, box) ELSE Append(lane, Letter(box)))

(* A slot is slow if its reader can tell when messages arrive. Elsewhere     *)
(* they arrive at once, which allows the most. But a set does not merge a    *)
(* second copy of a message that may come after the first has been removed.  *)
Sent(how, counted, key, slot, from, box) ==
    LET new == IF how.grows THEN box \ slot.here ELSE box
        joined == [slot EXCEPT !.here = Join(how.kind, @, new)]
    IN IF key \in how.slow THEN Delayed(how, counted, slot, from, new)
       ELSE IF how.kind = "set" /\ key \in how.read THEN Delayed(how, counted, joined, from, new \cap slot.here)
       ELSE joined

(* What a step sees, and what becomes of the boxes that it leaves.           *)
MailSeen(mail, own, empty) == [s \in DOMAIN mail |-> IF s \in own THEN mail[s].here ELSE empty[s]]
MailAfter(how, counted, mail, own, empty, from, boxes) ==
    [s \in DOMAIN mail |->
        IF s \in own THEN [mail[s] EXCEPT !.here = boxes[s]]
        ELSE IF boxes[s] = empty[s] THEN mail[s]
        ELSE Sent(how, counted, s, mail[s], from, boxes[s])]

Arrived(kind, slot, from) ==
    WithLane([slot EXCEPT !.here = Join(kind, @, Head(Lane(slot, from)).box)], from, Tail(Lane(slot, from)))
Repeated(slot, from) == {[slot EXCEPT !.here = @ \cup box] : box \in Head(Lane(slot, from)).before}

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
