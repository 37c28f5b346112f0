---------------------------- MODULE Linearizable ----------------------------
(* A monitor that says whether a history is linearizable, without keeping    *)
(* the history. It keeps the operations that have no reply yet, and each     *)
(* world that explains the replies so far:                                   *)
(*   state  that of the sequential specification                             *)
(*   done   the replies of the pending operations that took effect           *)
(*   open   the pending operations that still can                            *)
(* An operation is named <<conn, seq>>. Those of one connection take effect  *)
(* in the order of seq, if at all. The specification is an operator          *)
(* Apply(state, op) that gives [state |-> ..., reply |-> ...].               *)
EXTENDS Integers, TLC

LinInit(state) == [pending |-> <<>>, worlds |-> {[state |-> state, done |-> <<>>, open |-> {}]}]

(* The invariant.                                                            *)
LinHolds(m) == m.worlds # {}

LinInvoke(m, id, op) ==
    [pending |-> (id :> [op |-> op, awaited |-> TRUE]) @@ m.pending,
     worlds |-> {[w EXCEPT !.open = @ \cup {id}] : w \in m.worlds}]

LinWithout(f, id) == [k \in DOMAIN f \ {id} |-> f[k]]
LinKeep(m, id, worlds) ==
    [pending |-> LinWithout(m.pending, id),
     worlds |-> {[state |-> w.state, done |-> LinWithout(w.done, id), open |-> w.open \ {id}] : w \in worlds}]

(* The operation got this reply. Operations take effect as late as they can: *)
(* only now, and only those that go before this one.                         *)
LinReturn(m, id, reply, Apply(_, _)) ==
    LET Take(w, k) ==
            LET r == Apply(w.state, m.pending[k].op)
            IN [state |-> r.state,
                done |-> IF m.pending[k].awaited THEN (k :> r.reply) @@ w.done ELSE w.done,
                open |-> {j \in w.open : j[1] # k[1] \/ j[2] > k[2]}]
        RECURSIVE Reach(_)
        Reach(worlds) ==
            IF worlds = {} THEN {}
            ELSE {w \in worlds : id \in DOMAIN w.done}
                 \cup Reach(UNION {{Take(w, k) : k \in w.open} : w \in {v \in worlds : id \in v.open}})
    IN LinKeep(m, id, {w \in Reach(m.worlds) : w.done[id] = reply})

(* The reply says that the operation was never applied, and never will be.   *)
LinRefuse(m, id) == LinKeep(m, id, {w \in m.worlds : id \notin DOMAIN w.done})

(* The outcome is unknown: the operation may take effect at any later time,  *)
(* or never. So it stays pending, unless it changes nothing.                 *)
LinUnknown(m, id, readOnly) ==
    IF readOnly THEN LinKeep(m, id, m.worlds)
    ELSE [pending |-> [m.pending EXCEPT ![id].awaited = FALSE],
          worlds |-> {[w EXCEPT !.done = LinWithout(@, id)] : w \in m.worlds}]
=============================================================================
