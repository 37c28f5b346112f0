------------------------------ MODULE Judging -------------------------------
(* Only for the model: what a client asks beside the commands of the         *)
(* design's Workload.tla, and how it judges a reply.                         *)
EXTENDS Workload

(* The requests that wait for an entry, each in the form of an item of `writes`. *)
RECURSIVE WithRiders(_, _)
WithRiders(queue, runs) ==
    IF runs = <<>> THEN queue
    ELSE LET w == Head(queue)
         IN <<w>> \o [k \in 1..w.more |-> [w EXCEPT !.conn = runs[k].conn, !.seq = runs[k].seq, !.cmd = runs[k].body]]
                  \o WithRiders(Tail(queue), SubSeq(runs, w.more + 1, Len(runs)))

(* The steps of a restore of three pairs, and of a rival. *)
RestoreSteps ==
    Each({"restore"}, {<<"claim", "a">>, <<"load", "a", "0", "k", "5", "c", "6">>, <<"load", "a", "2", "k", "7">>,
                       <<"finish", "a", "1">>, <<"cancel", "a">>, <<"claim", "b">>})

(* "state" counts the rows of an outbox, which one server lacks. So commands.cfg leaves it out, since its machine may send. *)
Counting == {"state"}

CutRequest(name) == [Request("backupHold", <<"", "1">>) EXCEPT !.ticket = name]

OwnReads == Each({"ticket"}, {<<"k">>, <<"b">>, <<"">>}) \cup Each(Counting, {<<"">>})
            \cup Each({"scan"}, {""} \X {"0", "1", "8388608", "16777215"} \X {"", "1"} \X {"", "string", "hash"})

RequestsOf(kind, client, i, session) ==
    LET mark == ToString(10 * i + client - 100)
    IN CASE kind = "ticket" -> {Request("ticket", <<"k">>)}
         [] kind = "retry"  -> session.identified
         [] kind = "reuse"  -> {[w EXCEPT !.key = "b"] : w \in session.identified}
         [] kind = "restore" -> RestoreSteps
         [] kind = "claim"  -> {Request("restore", <<"claim", "a">>)}
         [] kind = "timed claim" -> {Request("restore", <<"claim", "a", "1">>)}
         [] kind = "finish" -> {Request("restore", <<"finish", "a", "1">>)}
         [] kind = "epoch"  -> Each({"restore"}, {"finish"} \X {"a"} \X {"0", "1", "3"})
         [] kind = "state"  -> {Request("state", <<"">>)}
         [] kind = "load"   -> {Request("restore", <<"load", "a", "0", "x", "4", "y", "5", "z", "6">>)}
         [] kind = "large load" -> {Request("restore", <<"load", "a", "0", "k", mark \o Large>>)}
         [] kind = "row load" -> {Request("restore", <<"rows", "a", "0", "k", Pack(<<Pack(<<"links", "k">>), Pack(<<"b">>)>>)>>)}
         [] kind = "deadline load" -> {Request("restore", <<"rows", "a", "0", "k", "1", "b", Pack(<<AlarmPlace(Request("del", <<"b">>)), PackInt(4)>>),
                                                            "c", Pack(<<AlarmPlace(Request("del", <<"c">>)), PackInt(2)>>),
                                                            "d", Pack(<<AlarmPlace(Request("no such op", <<"d">>)), PackInt(2)>>)>>)}
         [] kind = "late load" -> {Request("restore", <<"load", "a", "4", "k", "1">>)}
         [] kind = "distant load" -> {Request("restore", <<"rows", "a", "0", "k", "9">>)}
         [] kind = "timed finish" -> {Request("restore", <<"finish", "a", "1", "3">>)}
         [] kind = "untimed finish" -> {Request("restore", <<"finish", "a", "1", "">>)}
         [] kind = "mail load" -> {Request("restore", <<"messages", "a", "0", "k", Pack(<<"hear", "k", "echo">>), "k", Pack(<<op, "k", "2">>)>>)
                                   : op \in {"hear", "no such op"}}
         [] kind = "timed mail load" -> {Request("restore", <<"messages", "a", "0", "k", Pack(<<"lend", "k">>)>>)}
         [] kind = "routes" -> {Request("state", <<"routes">>)}
         [] kind = "hold"   -> {Request("backupHold", <<"">>)}
         [] kind = "cut"    -> {CutRequest(1)}
         [] kind = "cut page" -> Each({"backup"}, {""} \X {"16777216", "33554432"})
         [] kind = "release" -> {Request("backupRelease", <<"">>)}
         [] kind = "page"   -> {Request("backup", <<"", "0">>), Request("backup", <<"", "9">>)}
         [] kind = "session" -> {Request("_session", <<"k", "s">>)}
         [] kind = "open"   -> Each({"_session"}, {"k"} \X {"s", "t"})
         [] kind = "new session" -> {Request("_session", <<"k", mark>>)}
         [] kind = "settle" -> Each({"_settle"}, {"k"} \X {"s"} \X {"1", "2"})
         [] kind = "rival"  -> {Request("_session", <<"k", "t">>)}
         [] kind = "added"  -> AddedWrites
         [] kind = "begin"  -> EveryBeginning
         [] kind = "any"    -> OwnReads \cup EveryRead \cup EveryWrite
         [] kind = "any once" -> Identified(EveryWrite, mark)
         [] OTHER           -> ExamplesOf(kind, client, i, mark)

(********************************** Replies **********************************)

(* What a client remembers: the name <<conn, seq>> for the next request on its   *)
(* connection, whether one on it was redirected, and its requests that have ids. *)
(* It sends again what was redirected, so nothing behind that may ever run.      *)
NewSession == [next |-> <<>>, redirected |-> FALSE, identified |-> {}]
Disconnected(session) == [session EXCEPT !.next = <<>>, !.redirected = FALSE]

Impossible(monitor) == [monitor EXCEPT !.worlds = {}]

Unanswered(monitor, id, session) ==
    IF session.redirected THEN LinRefuse(monitor, id) ELSE LinUnknown(monitor, id, ChangesNothing(monitor.pending[id].op))

(* An older version may deny an id that is not enabled, or during a restore, *)
(* and may call a ticket from before a restore unissued.                     *)
Blurred(reply) == IF reply = NotIssued THEN TooOld ELSE reply
ServeBlurred(store, request) == [Serve(store, request) EXCEPT !.reply = Blurred(@)]
Returned(monitor, id, reply) ==
    IF InMixedModel THEN LinReturn(monitor, id, Blurred(reply), ServeBlurred) ELSE LinReturn(monitor, id, reply, Serve)

(* Whether a request has a key of another slot than its first. Only these two kinds are refused for that before they run. *)
SpansSlots(request) ==
    LET keys == CASE request.op = SetAllOp -> {request.args[2 * i] : i \in 1..Len(request.args) \div 2}
                  [] request.op = DeleteOp -> {request.args[i] : i \in DOMAIN request.args}
                  [] OTHER                 -> {}
    IN \E k \in keys : (RealSlots \/ k = "far") /\ ClusterSlot(k) # ClusterSlot(request.key)

Judge(monitor, id, reply, session) ==
    LET request == monitor.pending[id].op
    IN CASE IsRedirect(reply)    -> LinRefuse(monitor, id)
         [] IsOutOfMemory(reply) -> IF ChangesNothing(request) \/ request.op \in {DeleteOp} \cup FreeingOps \/ session.redirected THEN Impossible(monitor)
                                    ELSE LinRefuse(monitor, id)
         [] IsNotEnabled(reply)  -> IF (IsDisabled(request, 0) \/ request.op = "_session") /\ ~session.redirected THEN LinRefuse(monitor, id)
                                    ELSE Impossible(monitor)
         [] IsInterrupted(reply) -> IF ChangesNothing(request) THEN LinRefuse(monitor, id) ELSE Impossible(monitor)
         \* A deposed leader does not know that a refusal which it drops was a read's.
         [] InMixedModel /\ IsUnknown(reply) /\ ChangesNothing(request) /\ IsDisabled(request, 0) /\ ~session.redirected -> LinRefuse(monitor, id)
         [] IsUnknown(reply)     -> IF ChangesNothing(request) \/ session.redirected THEN Impossible(monitor) ELSE LinUnknown(monitor, id, FALSE)
         [] reply \in {StillLocked, ClocksDisagree} -> LinRefuse(monitor, id)
         \* One server has no messages, so it cannot tell what a pending reply comes to.
         [] request.op \in LockingOps -> IF session.redirected THEN Impossible(monitor) ELSE LinUnknown(monitor, id, FALSE)
         [] reply = CrossSlot /\ SpansSlots(request) -> LinRefuse(monitor, id)
         [] OTHER                -> IF session.redirected THEN Impossible(monitor) ELSE Returned(monitor, id, reply)

(* In place of Judge, where no invariant reads the monitor's worlds. Each unknown outcome can double those. *)
Unjudged(monitor, id, reply, session) == LinRefuse(monitor, id)

RECURSIVE Abandoned(_, _, _)
Abandoned(monitor, ids, session) ==
    IF ids = <<>> THEN monitor ELSE Abandoned(Unanswered(monitor, Head(ids), session), Tail(ids), session)

(* All that a node stores is the group's, but for these. So a variable that you add must be in snapshots, or listed here. *)
OwnVariables == {"term", "lineage", "blank", "log", "baseTerm", "sent", "slim", "expiring", "ringing", "locked"}
Replicated(node) == RemoveAll(StoredVariables(node), OwnVariables)

(* A backup has the first three of the group's variables, and a restore begins the others anew. *)
RestoredVariables == {"table", "rows", "now"}
RenewedVariables == {"applied", "level", "restore", "ids", "replies", "asked", "onceBytes", "sessions", "turns", "noteBytes"}

(***************************** The committed log *****************************)

(* The ghost `chosen` has every entry that was ever committed, with the term in *)
(* which it first was, and what the specification makes of the log up to it.    *)
StoreAt(chosen, i) == IF i = 0 THEN EmptyStore ELSE chosen[i].store

(* Judges with the committed times and levels as operations of nobody's, which may take effect whenever that explains a reply. *)
AsTimePasses(monitor, chosen, Judged(_)) ==
    LET IsTime(i) == chosen[i].entry.cmd.op = "_time" /\ \E w \in monitor.worlds : w.state.now <= chosen[i].store.now
        IsLevel(i) == InMixedModel /\ chosen[i].store.lacks # StoreAt(chosen, i - 1).lacks
        Operation(i) == IF IsLevel(i) THEN [lacks |-> chosen[i].store.lacks] @@ Request("_level", <<"">>) ELSE chosen[i].entry.cmd
        ids == {<<1, i>> : i \in {j \in DOMAIN chosen : IsTime(j) \/ IsLevel(j)}}
        after == Judged([pending |-> [id \in ids |-> [op |-> Operation(id[2]), awaited |-> FALSE]] @@ monitor.pending,
                         worlds |-> {[w EXCEPT !.open = @ \cup ids] : w \in monitor.worlds}])
    IN IF ids = {} THEN Judged(monitor)
       ELSE [pending |-> RemoveAll(after.pending, ids), worlds |-> {[w EXCEPT !.open = @ \ ids] : w \in after.worlds}]

(* The monitor without its writes of unknown outcome, once none can be committed any more. *)
(* They and the replies so far must explain the committed log.                             *)
Settled(monitor, chosen) ==
    LET store == StoreAt(chosen, Len(chosen))
        Show(state, request) == IF request.op = "show" THEN [state |-> state, reply |-> state] ELSE Serve(state, request)
        shown == AsTimePasses(LinInvoke(monitor, <<0, 0>>, Request("show", <<"">>)), chosen, LAMBDA m : LinReturn(m, <<0, 0>>, store, Show))
    IN IF LinHolds(shown) THEN LinInit(store) ELSE Impossible(monitor)

CommandsOf(entry) == <<entry.cmd>> \o (IF "more" \in DOMAIN entry THEN entry.more ELSE <<>>)

(* The highest place up to which one of the first i entries has had request ids forgotten. *)
CutAt(chosen, i) ==
    LET cuts == {0} \cup {ToInt(chosen[j].entry.cmd.key) : j \in {k \in 1..i : chosen[k].entry.cmd.op = "join" /\ chosen[k].entry.cmd.key # ""}}
    IN CHOOSE cut \in cuts : \A other \in cuts : cut >= other

(* An attempt with a ticket from before that place changes nothing. It may be told "too old", which denies no earlier attempt. *)
IsBefore(request, cut) == request.id # "" /\ request.ticket \in 0..cut - 1
WasCut(request, reply, chosen) == reply = TooOld /\ IsBefore(request, CutAt(chosen, Len(chosen)))

(* Only an entry has these two: numbered SETs as one command, and the refusal of a numbered write, which uses its number. *)
RECURSIVE ServeLogged(_, _), ServeAll(_, _, _), Chosen(_, _, _, _)
ServeLogged(store, c) ==
    CASE c.op = "_sets" ->
            LET after == Serve(store, [c EXCEPT !.op = SetOp, !.args = <<@[1]>>]).state
            IN IF Len(c.args) = 1 THEN after ELSE ServeLogged(after, [c EXCEPT !.key = c.args[2], !.args = Tail(Tail(@)), !.ticket = @ - 1])
      \* A leader packs SETs of any slots into one command.
      [] RealSlots /\ c.op = SetAllOp /\ c.id = "" /\ Len(c.args) > 1 ->
            ServeLogged(Serve(store, [c EXCEPT !.args = <<@[1]>>]).state, [c EXCEPT !.key = c.args[2], !.args = Tail(Tail(@))])
      [] c.op = "refused" ->
            LET Refusing(s) == IF s.name # c.id \/ HasUsed(s, -c.ticket) THEN s ELSE [s EXCEPT !.ran = (-c.ticket :> SaysError(c.args[1])) @@ @]
            IN [store EXCEPT !.sessions = [i \in DOMAIN @ |-> Refusing(@[i])]]
      [] c.op = "backupHold" -> store
      [] OTHER -> Serve(store, c).state

ServeAll(store, commands, cut) ==
    IF commands = <<>> THEN store
    ELSE LET first == Head(commands)
             WithDate(c) == IF first.op = "_time" /\ c.op = "restore" THEN [c EXCEPT !.ticket = first.ticket] ELSE c
         IN ServeAll(IF IsBefore(first, cut) THEN store ELSE ServeLogged(store, first), [i \in 1..Len(commands) - 1 |-> WithDate(commands[i + 1])], cut)

(* A join entry that asks for at least some level lowers none. *)
LackedAfter(lacks, change) == LET own == LackedAt(LevelAfter(0, change)) IN IF change < 0 THEN own ELSE lacks \cap own

Chosen(chosen, log, commit, term) ==
    IF Len(chosen) >= commit THEN chosen
    ELSE LET entry == LogAt(log, Len(chosen) + 1)
             before == StoreAt(chosen, Len(chosen))
             endsSessions == \/ entry.cmd.ticket \in -SessionLevel..-1
                             \/ chosen # <<>> /\ entry.term \div EraTerms # chosen[Len(chosen)].entry.term \div EraTerms
             after == IF entry.cmd.op # "join" THEN ServeAll(before, CommandsOf(entry), CutAt(chosen, Len(chosen)))
                      ELSE [before EXCEPT !.sessions = IF endsSessions THEN <<>> ELSE @, !.lacks = LackedAfter(@, entry.cmd.ticket)]
         IN Chosen(Append(chosen, [entry |-> entry, term |-> term, store |-> after]), log, commit, term)
=============================================================================
