---------------------------- MODULE LateMessages ----------------------------
(* The bookkeeping by which a check finds a plain design's client that       *)
(* answers one request with a message for another. No design extends it.     *)
EXTENDS Mailboxes

(* An item is <<mailbox, key of a box, message>>. This is the bag of those.  *)
Members(kind, box) ==
    CASE kind = "set" -> box
      [] kind = "sequence" -> {box[i] : i \in DOMAIN box}
      [] OTHER -> {m \in DOMAIN box : box[m] > 0}
TimesUpTo(box, last, m) == Cardinality({i \in 1..last : <<box[i]>> = <<m>>})
Times(kind, box, m) == CASE kind = "set" -> 1 [] kind = "sequence" -> TimesUpTo(box, Len(box), m) [] OTHER -> box[m]
Items(name, kind, boxes) ==
    [item \in UNION {{<<name, key, m>> : m \in Members(kind, boxes[key])} : key \in DOMAIN boxes} |->
        Times(kind, boxes[item[2]], item[3])]
Less(a, b) == [m \in {m \in DOMAIN a : a[m] > Copies(b, m)} |-> a[m] - Copies(b, m)]
ItemsIn(boxes, bag) == {item \in DOMAIN bag : <<item[1], item[2]>> \in boxes}

(* The boxes as they would be without the late items, which are the oldest.  *)
Without(late, name, kind, boxes) ==
    [key \in DOMAIN boxes |->
        LET box == boxes[key]
            Gone(m) == Copies(late, <<name, key, m>>)
            kept == SelectSeq([i \in 1..Len(box) |-> i], LAMBDA i : TimesUpTo(box, i, box[i]) > Gone(box[i]))
        IN CASE kind = "set" -> {m \in box : Gone(m) = 0}
             [] kind = "sequence" -> [i \in 1..Len(kept) |-> box[kept[i]]]
             [] kind = "bag" -> [m \in {m \in DOMAIN box : box[m] > Gone(m)} |-> box[m] - Gone(m)]
             [] kind = "counts" -> [m \in DOMAIN box |-> IF box[m] > Gone(m) THEN box[m] - Gone(m) ELSE 0]]

(* Each item is paired with the clients that have caused it. A step works    *)
(* for those of the messages that it takes, or else of the next ones in its  *)
(* boxes, or else for those of its node's last step. That is remembered only *)
(* for a node that can send without waiting for a message.                   *)
NoCauses == [items |-> {}, nodes |-> {}]
ClientsOf(pairs, subjects) == {pair[2] : pair \in {pair \in pairs : pair[1] \in subjects}}
Fronts(kind, boxes) == IF kind = "sequence" THEN [key \in DOMAIN boxes |-> SubSeq(boxes[key], 1, IF Len(boxes[key]) = 0 THEN 0 ELSE 1)] ELSE boxes
Caused(causes, clients, before, after) ==
    [causes EXCEPT !.items = {pair \in @ : pair[1] \in DOMAIN after} \cup ((DOMAIN Less(after, before)) \X clients)]
Served(causes, node, remembers, next, before, after) ==
    LET taken == DOMAIN Less(before, after)
        clients == IF taken # {} THEN ClientsOf(causes.items, taken)
                   ELSE IF ClientsOf(causes.items, next) # {} THEN ClientsOf(causes.items, next)
                   ELSE ClientsOf(causes.nodes, {node})
    IN [Caused(causes, clients, before, after) EXCEPT !.nodes = IF remembers THEN {pair \in @ : pair[1] # node} \cup ({node} \X clients) ELSE @]

(* A client's note of its requests:                                          *)
(*   choices   of the present one, or <<>>                                   *)
(*   sent      that one has sent a message                                   *)
(*   last      what tells the last one that did from another, or <<>>        *)
(*   open      for how many messages, up to 2, it has taken none             *)
(*   late      the items that are for other requests                         *)
(*   settled   the request before it had got its answers                     *)
(*   exposed   the present one has gone out while there were some            *)
(*   took, varies   the step under way has taken a message, or has sent one  *)
(*             that is not constant                                          *)
NoRequest == [choices |-> <<>>, sent |-> TRUE, last |-> <<>>, open |-> 0, late |-> <<>>,
              settled |-> FALSE, exposed |-> FALSE, took |-> FALSE, varies |-> FALSE]
Asking(note, choices) == [note EXCEPT !.choices = choices, !.sent = FALSE, !.exposed = FALSE]
Taken(notes, before, after) == [id \in DOMAIN notes |-> [notes[id] EXCEPT !.late = Less(@, Less(before, after))]]

(* What is there before a request's first message is no answer to that. It   *)
(* is late if the client has caused it, or if the last request is still      *)
(* open. The former is left out for the mailboxes of `facts`, which only     *)
(* grow. A retry may have the answers to what it repeats.                    *)
GoingOut(note, self, causes, own, facts, before, after) ==
    LET this == IF note.choices # <<>> THEN note.choices ELSE IF note.varies THEN <<Less(after, before)>> ELSE <<>>
        isRetry == this # <<>> /\ <<this>> = <<note.last>>
        IsLate(item) == note.open > 0 \/ item \in DOMAIN note.late \/ (item[1] \notin facts /\ <<item, self>> \in causes.items)
        late == IF isRetry THEN note.late ELSE Less([item \in {item \in ItemsIn(own, before) : IsLate(item)} |-> before[item]], Less(before, after))
    IN [note EXCEPT !.choices = <<>>, !.sent = TRUE, !.last = this, !.open = IF isRetry THEN @ ELSE 0, !.late = late,
                    !.settled = DOMAIN late # {} /\ (IF isRetry THEN @ ELSE note.open = 0), !.exposed = DOMAIN late # {}]
Stepped(note, self, causes, own, facts, before, after) ==
    LET sent == Less(after, before)
        rest == [note EXCEPT !.open = IF note.took /\ @ > 0 THEN @ - 1 ELSE @]
        next == IF note.sent \/ DOMAIN sent = {} THEN rest ELSE GoingOut(rest, self, causes, own, facts, before, after)
        open == next.open + Cardinality(DOMAIN sent) + Cardinality({item \in DOMAIN sent : sent[item] > 1})
    IN [next EXCEPT !.open = IF open > 2 THEN 2 ELSE open, !.took = FALSE, !.varies = FALSE]

(* What late messages have done to the present request:                      *)
(*   shadow    the values that variables would have without them, by name    *)
(*   swayed    those of the variables that have nothing of their content     *)
(*   misled    the client has come here because of one in the mailbox `box`, *)
(*             which it has read at the label `from`                         *)
(*   branched  and because of what that one says                             *)
(*   passed    it has sent something because of one                          *)
(*   prompted  it has sent something just because one was there              *)
(*   way       the number of the statement by which it got its last message  *)
(*   rejected  it has found the last one's number to be another's            *)
Unaffected == [shadow |-> <<>>, swayed |-> {}, misled |-> FALSE, box |-> "", from |-> "", branched |-> FALSE,
               passed |-> FALSE, prompted |-> FALSE, way |-> 0, rejected |-> FALSE]
Shadow(effect, name, real) == IF name \in DOMAIN effect.shadow THEN effect.shadow[name] ELSE real
HoldsContent(effect, names) == \E name \in names : name \in DOMAIN effect.shadow /\ name \notin effect.swayed
Forgetting(effect, names) ==
    [effect EXCEPT !.shadow = [name \in (DOMAIN @) \ names |-> @[name]], !.swayed = @ \ names]
Keeping(effect, name, value, hasContent) ==
    [effect EXCEPT !.shadow = (name :> value) @@ @, !.swayed = IF hasContent THEN @ \ {name} ELSE @ \cup {name}]
Recovered(effect) == [effect EXCEPT !.misled = FALSE, !.branched = FALSE]
Rejecting(effect) == [Recovered(Forgetting(effect, effect.swayed)) EXCEPT !.passed = FALSE, !.prompted = FALSE, !.rejected = TRUE]
Meeting(effect, box) == [effect EXCEPT !.box = box, !.rejected = FALSE]

(* A client may acknowledge each message, if it then waits as it did before. *)
(* Any other read may be for the answer to what it has sent.                 *)
Passing(effect, differs) == IF differs \/ effect.branched THEN [effect EXCEPT !.passed = TRUE] ELSE [effect EXCEPT !.prompted = TRUE]
Reading(effect, way) == [effect EXCEPT !.passed = @ \/ (effect.prompted /\ way # effect.way), !.way = way]

(* Another read of the mailbox is a fresh start, unless only what the late   *)
(* message says has led the client to that read.                             *)
Looking(effect, box, label) ==
    IF ~effect.misled \/ (effect.box = box /\ (~effect.branched \/ label = effect.from))
    THEN [Recovered(effect) EXCEPT !.from = label] ELSE effect
=============================================================================
