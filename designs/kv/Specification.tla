--------------------------- MODULE Specification ----------------------------
(* What one correct server answers to each command. It follows docs/store.md *)
(* and Redis's manual, and uses nothing of Commands.tla or kv.tla, so that a *)
(* mistake there is not repeated here. Nothing here is compiled.             *)
(*                                                                           *)
(* A request is in the form that the gateway gives it:                       *)
(*   INCRBY k 5            op "incrby", key k, args <<"5">>; INCR adds "1"   *)
(*   SET k v IFEQ old GET  op "setif", key k, args <<v, "ifeq", old, "get">> *)
(*   ONCE k 3 x DEL k      op "del", key k, id "x", ticket 3                 *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep

(* A .cfg file that changes MaxReplyBytes or OnceBytes says here what that means. *)
LongestAnswer == 1000   \* bytes of the values that one MGET returns
IdsKept == 5            \* request ids that a group remembers; each takes 130 to 190 bytes

Silence == [kind |-> "nil", n |-> 0, text |-> "", items |-> <<>>]
SaysOk == [Silence EXCEPT !.kind = "ok"]
SaysInteger(i) == [Silence EXCEPT !.kind = "int", !.n = i]
SaysString(s) == [Silence EXCEPT !.kind = "bulk", !.text = s]
SaysList(values) == [Silence EXCEPT !.kind = "array", !.items = values]
SaysError(message) == [Silence EXCEPT !.kind = "error", !.text = message]

(******************************* Plain commands ******************************)

(* Each takes the data and the words after the command's name. *)
Outcome(data, reply) == [data |-> data, reply |-> reply]
Has(data, key) == key \in DOMAIN data
With(data, key, value) == [k \in DOMAIN data \cup {key} |-> IF k = key THEN value ELSE data[k]]
Without(data, key) == [k \in DOMAIN data \ {key} |-> data[k]]

GET(data, words) == Outcome(data, IF Has(data, words[1]) THEN SaysString(data[words[1]]) ELSE Silence)

(* A key that is named twice counts twice. *)
EXISTS(data, words) == Outcome(data, SaysInteger(Len(SelectSeq(words, LAMBDA key : Has(data, key)))))

MGET(data, words) ==
    LET values == [i \in DOMAIN words |-> IF Has(data, words[i]) THEN <<data[words[i]]>> ELSE <<>>]
        length[i \in 0..Len(words)] == IF i = 0 THEN 0 ELSE length[i - 1] + (IF values[i] = <<>> THEN 0 ELSE Len(values[i][1]))
    IN Outcome(data, IF length[Len(words)] <= LongestAnswer THEN SaysList(values)
                     ELSE SaysError("ERR reply too large: ask for fewer keys"))

(* With GET, the reply is the old value whether or not the new one is stored. *)
SET(data, key, value, condition, comparand, wantsOld) ==
    LET old == GET(data, <<key>>).reply
        declined == \/ condition = "nx" /\ old # Silence
                    \/ condition = "xx" /\ old = Silence
                    \/ condition = "ifeq" /\ old # SaysString(comparand)
    IN Outcome(IF declined THEN data ELSE With(data, key, value),
               IF wantsOld THEN old ELSE IF declined THEN Silence ELSE SaysOk)

RECURSIVE MSET(_, _), DEL(_, _, _)

MSET(data, words) ==
    IF words = <<>> THEN Outcome(data, SaysOk) ELSE MSET(With(data, words[1], words[2]), Tail(Tail(words)))

DEL(data, words, removed) ==
    IF words = <<>> THEN Outcome(data, SaysInteger(removed))
    ELSE DEL(Without(data, Head(words)), Tail(words), IF Has(data, Head(words)) THEN removed + 1 ELSE removed)

Greatest == ToInt("9223372036854775807")
Least == -Greatest - 1
NoInteger == SaysError("ERR value is not an integer or out of range")

Add(data, key, amount) ==
    IF Has(data, key) /\ ~IsInt(data[key]) THEN Outcome(data, NoInteger)
    ELSE LET value == IF Has(data, key) THEN ToInt(data[key]) ELSE 0
         IN IF (amount > 0 /\ value > Greatest - amount) \/ (amount < 0 /\ value < Least - amount)
            THEN Outcome(data, SaysError("ERR increment or decrement would overflow"))
            ELSE Outcome(With(data, key, ToString(value + amount)), SaysInteger(value + amount))

INCRBY(data, words) == IF IsInt(words[2]) THEN Add(data, words[1], ToInt(words[2])) ELSE Outcome(data, NoInteger)

DECRBY(data, words) ==
    IF ~IsInt(words[2]) THEN Outcome(data, NoInteger)
    ELSE IF ToInt(words[2]) = Least THEN Outcome(data, SaysError("ERR decrement would overflow"))
    ELSE Add(data, words[1], -ToInt(words[2]))

Run(data, request) ==
    LET words == <<request.key>> \o request.args
    IN CASE request.op = "get"    -> GET(data, words)
         [] request.op = "exists" -> EXISTS(data, words)
         [] request.op = "mget"   -> MGET(data, words)
         [] request.op = "set"    -> SET(data, words[1], words[2], "", "", FALSE)
         [] request.op = "setif"  -> SET(data, words[1], words[2], words[3], words[4], words[5] # "")
         [] request.op = "mset"   -> MSET(data, words)
         [] request.op = "del"    -> DEL(data, words, 0)
         [] request.op = "incrby" -> INCRBY(data, words)
         [] request.op = "decrby" -> DECRBY(data, words)
         [] OTHER                 -> Outcome(data, SaysError("ERR unknown command"))

OnlyReads(request) == request.op \in {"get", "exists", "mget", "ticket"}

(****************************** TICKET and ONCE ******************************)

(* `used` has every request id that ever ran, in order, with its reply. Unlike *)
(* a node, this server forgets none, so it cannot run one twice.               *)
EmptyStore == [data |-> <<>>, used |-> <<>>]
Forgotten(store) == IF Len(store.used) > IdsKept THEN Len(store.used) - IdsKept ELSE 0

Serve(store, request) ==
    LET Only(reply) == [state |-> store, reply |-> reply]
        places == {i \in DOMAIN store.used : store.used[i].id = request.id}
        ran == Run(store.data, request)
    IN IF request.op = "ticket" THEN Only(SaysInteger(Len(store.used)))
       ELSE IF request.id = "" THEN [state |-> [store EXCEPT !.data = ran.data], reply |-> ran.reply]
       ELSE IF request.ticket < Forgotten(store) /\ \A i \in places : i <= Forgotten(store)
       THEN Only(SaysError("ERR ticket too old: this request may or may not have been applied"))
       ELSE IF places # {} THEN Only(store.used[CHOOSE i \in places : TRUE].reply)
       ELSE IF request.ticket > Len(store.used) THEN Only(SaysError("ERR ticket was not issued by this key's group"))
       ELSE [state |-> [data |-> ran.data, used |-> Append(store.used, [id |-> request.id, reply |-> ran.reply])],
             reply |-> ran.reply]

(************************** Replies without a result *************************)

IsRedirect(reply) == reply.kind = "moved"
IsUnknown(reply) == reply = SaysError("ERR outcome unknown: the write may still take effect")
IsInterrupted(reply) == reply = SaysError("ERR read interrupted by a change of leader")
IsOutOfMemory(reply) == reply = SaysError("OOM command not allowed when used memory > 'maxmemory'.")
IsResult(reply) == ~IsRedirect(reply) /\ ~IsUnknown(reply) /\ ~IsInterrupted(reply)
=============================================================================
