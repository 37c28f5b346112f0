------------------------------ MODULE Service -------------------------------
(* One correct server: the commands of the design's Specification.tla, with  *)
(* scans, sessions, request ids and backups. Nothing here is compiled.       *)
EXTENDS Specification, Sequential, Upgrade

ChangesNothing(request) == OnlyReads(request) \/ request.op \in {"ticket", "scan", "state", "backup"}

(* Only in the model of an upgrade does the server lack anything. There it follows the group's level. *)
LackedAt(level) == IF InMixedModel THEN Lacking(level) ELSE {}
IsFixed(store) == "_fixes" \notin store.lacks

StateOf(store) == StateLacking(store.data, store.rows, store.now, store.lacks)
WithState(store, s) == [store EXCEPT !.data = s.strings, !.rows = s.rows, !.now = s.now]

(* A command of the design's. *)
Ran(store, request) ==
    LET lacks == IF "lacks" \in DOMAIN request THEN request.lacks ELSE store.lacks  \* see Histories.tla
        ran == Specified(Swept([StateOf(store) EXCEPT !.lacks = lacks]), request)
    IN [state |-> WithState(store, ran.state), reply |-> IF IsPending(ran.reply) THEN Unknown ELSE ran.reply]

(* A page of SCAN is the widest bucket that begins at the cursor and is small enough. Sweeps.tla checks what the pages come to. *)
SCAN(data, cursor, count, type) ==
    LET keys == Cardinality(DOMAIN data)
        Fits(bits) == /\ cursor % 2 ^ (24 - bits) = 0
                      /\ 2 ^ (bits + 1) > keys \div (IF count = "" THEN 10 ELSE ToInt(count))
                      /\ 2 ^ bits > (Size(data) + 64 * keys) \div LongestPage
        bits == CHOOSE b \in 0..24 : (b = 24 \/ Fits(b)) /\ \A fewer \in 0..b - 1 : ~Fits(fewer)
        i == cursor \div 2 ^ (24 - bits)
        next == IF i + 1 = 2 ^ bits THEN 0 ELSE (i + 1) * 2 ^ (24 - bits)
    IN Outcome(data, SaysWords(IF type \notin {"", "string"} THEN <<"0">>
                               ELSE <<ToString(next)>> \o InOrder(DOMAIN Bucket(data, i, 2 ^ bits))))

(*************** SESSION.OPEN, NUMBERED and SESSION.SETTLE *******************)

SaysNoSession == SaysError("NOSESSION the session is not open: an earlier attempt may have taken effect")
SaysForgotten == SaysError("FORGOTTEN the number is settled: an earlier attempt may have taken effect")
SaysSkipped == SaysError("SKIPPED the write was not run: a later number of its session came first")

UsesSession(request) == request.ticket < 0 \/ request.op \in {"_session", "_settle"}

(* A session has the reply of every number that ever ran. *)
HasUsed(session, n) == n <= session.settled \/ \E m \in DOMAIN session.ran : n <= m
Again(session, n) == IF n <= session.settled THEN SaysForgotten ELSE IF n \in DOMAIN session.ran THEN session.ran[n] ELSE SaysSkipped

(* The store's sessions are in the order in which they were last opened or settled. *)
ServeSession(store, request) ==
    LET op == IF request.ticket < 0 THEN "numbered" ELSE request.op
        name == IF op = "numbered" THEN request.id ELSE request.args[1]
        places == {i \in DOMAIN store.sessions : store.sessions[i].name = name}
        place == CHOOSE i \in places : TRUE
        own == IF places = {} THEN [name |-> name, settled |-> 0, ran |-> <<>>] ELSE store.sessions[place]
        others == SelectSeq(store.sessions, LAMBDA s : s.name # name)
        ended == IF Len(others) < SessionsKept THEN 0 ELSE IF SessionsKept < 16 THEN 1 ELSE SessionsKept \div 16
        Renews(s) == [state |-> [store EXCEPT !.sessions = Append(SubSeq(others, ended + 1, Len(others)), s)], reply |-> SaysOk]
        n == -request.ticket
        ran == Ran(store, request)
    IN IF op = "_session" THEN Renews(own)
       ELSE IF places = {} THEN [state |-> store, reply |-> SaysNoSession]
       ELSE IF op = "_settle" THEN Renews([own EXCEPT !.settled = IF ToInt(request.args[2]) > @ THEN ToInt(request.args[2]) ELSE @])
       ELSE IF HasUsed(own, n) THEN [state |-> store, reply |-> Again(own, n)]
       ELSE [state |-> [ran.state EXCEPT !.sessions[place].ran = (n :> ran.reply) @@ @], reply |-> ran.reply]

(****************************** TICKET and ONCE ******************************)

(* `used` has every request id that ever ran, in order, with its command and   *)
(* reply. Unlike a node, this server forgets none, so it cannot run one twice. *)
(* Tickets count them from `epoch`. The last three fields are a restore's.     *)
EmptyStore == [data |-> <<>>, rows |-> <<>>, now |-> 0, lacks |-> LackedAt(0), sessions |-> <<>>, used |-> <<>>,
               epoch |-> 0, run |-> "", loading |-> FALSE, loaded |-> 0]
Ticket(store) == store.epoch + Len(store.used)
Forgotten(store) == IF Len(store.used) > IdsKept THEN Len(store.used) - IdsKept ELSE 0

ServeClient(store, request) ==
    LET Only(reply) == [state |-> store, reply |-> reply]
        places == {i \in DOMAIN store.used : store.used[i].id = request.id}
        earlier == store.used[CHOOSE i \in places : TRUE]
        command == <<request.op, request.key, request.args>>
        ran == Ran(store, request)
    IN IF request.op = "ticket" THEN Only(SaysInteger(Ticket(store)))
       ELSE IF request.op = "scan" THEN Only(SCAN(store.data, ToInt(request.args[1]), request.args[2], request.args[3]).reply)
       ELSE IF UsesSession(request) THEN ServeSession(store, request)
       ELSE IF request.id = "" THEN ran
       ELSE IF request.ticket < store.epoch + Forgotten(store) /\ \A i \in places : i <= Forgotten(store)
       THEN Only(SaysError("ERR ticket too old: this request may or may not have been applied"))
       ELSE IF places # {}
       THEN Only(IF earlier.command = command THEN earlier.reply ELSE SaysError("ERR request id was already used with another command"))
       ELSE IF request.ticket > Ticket(store)
       THEN Only(SaysError(IF store.run = "" THEN "ERR ticket was not issued by this key's group"
                           ELSE "ERR ticket too old: this request may or may not have been applied"))
       ELSE [state |-> [ran.state EXCEPT !.used = Append(@, [id |-> request.id, command |-> command, reply |-> ran.reply])],
             reply |-> ran.reply]

(***************************** Backup and restore ****************************)

RECURSIVE WithPairs(_, _)
WithPairs(data, words) == IF words = <<>> THEN data ELSE WithPairs(With(data, words[1], words[2]), Tail(Tail(words)))

(* The same for rows, which a backup has packed into the second word of each pair. *)
RECURSIVE WithRows(_, _)
WithRows(rows, words) ==
    IF words = <<>> THEN rows
    ELSE WithRows(WithPairs(rows, IF IsInt(words[2]) THEN <<ExpiryPlace(words[1]), PackInt(ToInt(words[2]))>> ELSE Unpack(words[2])), Tail(Tail(words)))

RECURSIVE WithMessages(_, _)
WithMessages(store, words) == IF words = <<>> THEN store ELSE WithMessages(Ran(store, CommandIn(words[2], MessageOps)).state, Tail(Tail(words)))

Records(store) == Cardinality(DOMAIN store.data) + Cardinality(DOMAIN store.rows)

(* In a model, no row has the place of a string's key. *)
Contents(store) == store.data @@ store.rows

(* A step of a restore, whose first argument names the run. `date` is the time of its entry. *)
RESTORE(store, step, words, date) ==
    LET Becomes(next) == [state |-> next, reply |-> SaysInteger(next.loaded)]
        Fails(message) == [state |-> store, reply |-> SaysError(message)]
        pairs == SubSeq(words, 3, Len(words))
        Given(i) == IF Len(words) = i /\ IsInt(words[i]) THEN ToInt(words[i]) ELSE 0
        Towards(time) == Elapsed(StateOf(store), time, 0).now
    IN IF words[1] # store.run
       THEN IF step # "claim" THEN Fails("ERR the group is not being loaded by this restore")
            ELSE IF Records(store) > 0 THEN Fails("ERR the group has other data")
            ELSE Becomes([store EXCEPT !.run = words[1], !.loading = TRUE, !.loaded = 0, !.sessions = <<>>,
                                       !.now = IF IsFixed(store) THEN Given(2) ELSE @])
       ELSE CASE store.loading /\ step = "load" /\ words[2] = ToString(store.loaded) ->
                    Becomes([store EXCEPT !.data = WithPairs(@, pairs), !.loaded = @ + Len(pairs) \div 2])
              [] store.loading /\ step = "rows" /\ words[2] = ToString(store.loaded) ->
                    Becomes([store EXCEPT !.rows = WithRows(@, pairs), !.loaded = @ + Len(pairs) \div 2])
              [] store.loading /\ step = "messages" /\ words[2] = ToString(store.loaded)
                 /\ (\A i \in 1..Len(pairs) \div 2 : Unpack(pairs[2 * i])[1] \in MessageOps) ->
                    Becomes([WithMessages([store EXCEPT !.now = Towards(date)], pairs) EXCEPT !.loaded = @ + Len(pairs) \div 2])
              [] store.loading /\ step = "finish" ->
                    Becomes([store EXCEPT !.loading = FALSE, !.used = <<>>,
                                          !.now = IF IsFixed(store) THEN Towards(Given(3)) ELSE IF Given(3) > @ THEN Given(3) ELSE @,
                                          !.epoch = IF ToInt(words[2]) > Ticket(store) THEN ToInt(words[2]) ELSE Ticket(store) + 1])
              [] store.loading /\ step = "cancel" /\ store.loaded = 0 -> Becomes([store EXCEPT !.run = "", !.loading = FALSE])
              [] OTHER -> Becomes(store)

Later(store, time, isAlone) ==
    LET most == MostToRing(AgendaOf(AlarmTable, store.rows, DOMAIN store.rows), time, isAlone)
    IN CASE ~store.loading  -> WithState(store, Swept(Elapsed(StateOf(store), time, IF isAlone \/ ~IsFixed(store) THEN most ELSE 500 * most)))
         [] IsFixed(store) -> store
         [] OTHER           -> WithState(store, Elapsed(StateOf(store), time, 0))

(* Here a backup is one request, and its reply is all the data. *)
Serve(store, request) ==
    LET Only(reply) == [state |-> store, reply |-> reply]
    IN IF request.op = "restore" THEN RESTORE(store, request.key, request.args, request.ticket)
       ELSE IF request.op = "_time"
       THEN [state |-> Later(store, request.ticket, request.key = "alone"), reply |-> SaysOk]
       ELSE IF request.op = "_level" THEN [state |-> [store EXCEPT !.lacks = request.lacks], reply |-> SaysOk]
       ELSE IF request.op = "state"
       THEN Only(SaysWords(<<ToString(Records(store)), ToString(Ticket(store)), store.run,
                             IF store.loading THEN "loading" ELSE "serving">> \o SelectSeq(<<ToString(store.now)>>, LAMBDA t : t # "0")))
       ELSE IF store.loading /\ request.ticket >= 0 THEN Only(SaysError("ERR a restore is loading this cluster, which serves nothing until it is complete"))
       ELSE IF request.op = "backup" THEN Only(Contents(store))
       ELSE ServeClient(store, request)

(************************** Replies without a result *************************)

IsRedirect(reply) == reply.kind = "moved"
IsUnknown(reply) == reply = SaysError("ERR outcome unknown: the write may still take effect")
IsInterrupted(reply) == reply = SaysError("ERR read interrupted by a change of leader")
IsOutOfMemory(reply) == reply = SaysError("OOM command not allowed when used memory > 'maxmemory'.")
IsNotEnabled(reply) == reply = SaysError("ERR command is not enabled: not every replica knows it")
IsResult(reply) == ~IsRedirect(reply) /\ ~IsUnknown(reply) /\ ~IsInterrupted(reply)
=============================================================================
