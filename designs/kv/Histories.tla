----------------------------- MODULE Histories ------------------------------
(* Specification.tla for a long history, or for a store that has other       *)
(* clients. Each hash slot is then judged by itself. No model uses this.     *)
EXTENDS Specification

(* Tickets and request ids are the whole group's, so one slot's history does not show which of these is due. *)
IdErrors == {SaysError("ERR ticket too old: this request may or may not have been applied"),
             SaysError("ERR ticket was not issued by this key's group"),
             SaysError("ERR request id was already used with another command")}

(* An id goes with its key, since the group may have forgotten one that was used on the slot long before. *)
ServeSlot(store, request) ==
    CASE request.op = "ticket" -> [state |-> store]
      [] request.id = ""       -> ServeClient(store, request)
      [] OTHER                 -> {ServeClient(store, [request EXCEPT !.ticket = 0, !.id = @ \o " " \o request.key])}
                                  \cup {[state |-> store, reply |-> error] : error \in IdErrors}

(* A group whose memory is full may forget ids early, once they take over 64 KiB. Each takes at most 192 bytes and its reply. *)
ServeGroup(store, request) ==
    LET mayForget == \E i \in DOMAIN store.used : Len(store.used) * (192 + Len(store.used[i].reply.text)) > 65536
        tooOld == [state |-> store, reply |-> SaysError("ERR ticket too old: this request may or may not have been applied")]
    IN {Serve(store, request)} \cup {outcome \in {tooOld} : request.id # "" /\ request.ticket < Ticket(store) /\ mayForget}

NeverRan(text) == IsNotEnabled(SaysError(text))
=============================================================================
