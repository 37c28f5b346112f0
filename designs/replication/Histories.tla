----------------------------- MODULE Histories ------------------------------
(* Service.tla for a long history, or for a store that has other             *)
(* clients. Each hash slot is then judged by itself. No model uses this.     *)
EXTENDS Moments

(* Tickets and request ids are the whole group's, so one slot's history does not show which of these is due. *)
IdErrors == {SaysError("ERR ticket too old: this request may or may not have been applied"),
             SaysError("ERR ticket was not issued by this key's group"),
             SaysError("ERR request id was already used with another command")}

(* Sessions are the whole group's too. A number runs at most once on this slot. One that another slot has used has that write's reply. *)
ServeNumbered(store, request) ==
    LET id == ToString(request.ticket) \o " " \o request.id \o " " \o SlotOf(request)
        earlier == SelectSeq(store.used, LAMBDA u : u.id = id)
    IN IF earlier = <<>> THEN {ServeClient(store, [request EXCEPT !.ticket = 0, !.id = id]), [state |-> store]}
       ELSE {[state |-> store, reply |-> reply] : reply \in {earlier[1].reply, SaysNoSession, SaysForgotten}}

(* An id goes with its key, since the group may have forgotten one that was used on the slot long before. *)
OnSlot(store, request) ==
    CASE request.op \in {"ticket", "_session", "_settle"} -> {[state |-> store]}
      [] request.ticket < 0    -> ServeNumbered(store, request)
      [] request.id = ""       -> {ServeClient(store, request)}
      [] OTHER                 -> {ServeClient(store, [request EXCEPT !.ticket = 0, !.id = @ \o " " \o request.key])}
                                  \cup {[state |-> store, reply |-> error] : error \in IdErrors}

(* A group whose memory is full may forget ids early, once they take over 64 KiB. Each takes at most 192 bytes and its reply. *)
(* It may also settle a session for room, and a numbered write that it has refused passes over the numbers before it.       *)
OnGroup(store, request) ==
    LET mayForget == \E i \in DOMAIN store.used : Len(store.used) * (192 + Len(store.used[i].reply.text) + ItemBytes(store.used[i].reply)) > 65536
        tooOld == [state |-> store, reply |-> SaysError("ERR ticket too old: this request may or may not have been applied")]
        own == {store.sessions[i] : i \in {j \in DOMAIN store.sessions : store.sessions[j].name = request.id}}
    IN {Serve(store, request)} \cup
       IF request.ticket >= 0 THEN {outcome \in {tooOld} : request.id # "" /\ request.ticket < Ticket(store) /\ mayForget}
       ELSE {[state |-> store, reply |-> SaysForgotten] : s \in own}
            \cup {[state |-> store, reply |-> SaysSkipped] : s \in {t \in own : -request.ticket \notin DOMAIN t.ran}}

(* The reply of a command that answers Pending comes with a later Resolve, which nothing here follows. *)
Followed(outcome) == IF "reply" \in DOMAIN outcome /\ outcome.reply = Unknown THEN [state |-> [outcome.state EXCEPT !.beyond = TRUE]] ELSE outcome

(* A client cannot tell when a change of the commands takes effect. *)
AtAnyLevel(Outcomes(_, _), store, request) == {Followed(o) : o \in UNION {Outcomes(store, [lacks |-> lacks] @@ request) : lacks \in Arrears}}

ServeSlot(store, request, during) == Sometime(store, request, during, LAMBDA s, r : AtAnyLevel(OnSlot, s, r))
ServeGroup(store, request, during) == Sometime(store, request, during, LAMBDA s, r : AtAnyLevel(OnGroup, s, r))

(* What may happen between two requests: a message runs, or an alarm sends one. *)
Arrivals(store, during) ==
    LET Runs(s, c) == {[state |-> Ran(s, c).state]}
        Delivery(i) ==
            LET c == UnderWay(store)[i]
            IN [slot |-> ClusterSlot(c.key), outcomes |-> Sometime(WithoutMessage(store, i), c, during, LAMBDA s, r : AtAnyLevel(Runs, s, r))]
        hi == during.to + ClockSlack
        alarmed == {ClusterSlot(Owner(p)) : p \in {q \in Doubtful(store, hi) : TableOf(q) = AlarmTable}}
        Sendings(slot) == {[state |-> s] : s \in {t \in PerhapsPassed({store}, hi, slot, 6) : Transit(t) # Transit(store)}}
        Listed(set, Item(_)) == LET items == InOrder(set) IN [i \in DOMAIN items |-> Item(items[i])]
    IN IF MessageOps = {} \/ store.beyond THEN <<>>
       ELSE Listed(Deliverable(store), Delivery) \o Listed(alarmed, LAMBDA slot : [slot |-> slot, outcomes |-> Sendings(slot)])

NeverRan(text) == IsNotEnabled(SaysError(text)) \/ text \in {ClocksDisagree.text, NotUnderOnce.text}
=============================================================================
