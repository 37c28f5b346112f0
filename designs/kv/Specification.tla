--------------------------- MODULE Specification ----------------------------
(* What one correct server answers to each command. It follows docs/store.md *)
(* and Redis's manual, and uses nothing that the nodes run, so that a        *)
(* mistake there is not repeated here. Nothing here is compiled.             *)
(*                                                                           *)
(* A request is in the form that the gateway gives it:                       *)
(*   INCRBY k 5            op "incrby", key k, args <<"5">>; INCR adds "1"   *)
(*   SET k v IFEQ old GET  op "setif", key k, args <<v, "ifeq", old, "get">> *)
(*   ONCE k 3 x DEL k      op "del", key k, id "x", ticket 3                 *)
(*   NUMBERED s 3 DEL k    op "del", key k, id "s", ticket -3                *)
EXTENDS Answers, Deadlines

LongestValue == 8
LongestRow == 1000
IdMargin == 2000  \* milliseconds for which an id outlasts its number of seconds

(* Each takes the data and the words after the command's name. *)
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

GETDEL(data, key) == Outcome(Without(data, key), GET(data, <<key>>).reply)

DELIFEQ(data, key, value) == IF Has(data, key) /\ data[key] = value THEN DEL(data, <<key>>, 0) ELSE Outcome(data, SaysInteger(0))

MSETNX(data, words) ==
    IF \A i \in DOMAIN words : i % 2 = 0 \/ ~Has(data, words[i]) THEN Outcome(MSET(data, words).data, SaysInteger(1))
    ELSE Outcome(data, SaysInteger(0))

APPEND(data, key, suffix) ==
    LET value == GET(data, <<key>>).reply.text \o suffix
    IN IF Len(value) <= LongestValue THEN Outcome(With(data, key, value), SaysInteger(Len(value)))
       ELSE Outcome(data, SaysError("ERR string exceeds maximum allowed size (proto-max-bulk-len)"))

Run(data, request) ==
    LET words == <<request.key>> \o request.args
    IN CASE request.op = "get"    -> GET(data, words)
         [] request.op = "exists" -> EXISTS(data, words)
         [] request.op = "mget"   -> MGET(data, words)
         [] request.op = "dbsize" -> Outcome(data, SaysInteger(Cardinality(DOMAIN data)))
         [] request.op = "set"    -> SET(data, words[1], words[2], "", "", FALSE)
         [] request.op = "setif"  -> SET(data, words[1], words[2], words[3], words[4], words[5] # "")
         [] request.op = "mset"   -> MSET(data, words)
         [] request.op = "del"    -> DEL(data, words, 0)
         [] request.op = "incrby" -> INCRBY(data, words)
         [] request.op = "decrby" -> DECRBY(data, words)
         [] request.op = "getdel" -> GETDEL(data, words[1])
         [] request.op = "delifeq" -> DELIFEQ(data, words[1], words[2])
         [] request.op = "msetnx" -> MSETNX(data, words)
         [] request.op = "append" -> APPEND(data, words[1], words[2])
         [] request.op = "strlen" -> Outcome(data, SaysInteger(Len(GET(data, words).reply.text)))
         [] OTHER                 -> Outcome(data, SaysError("ERR unknown command"))

(*************** Expiry. In the state s, no key has outlived its time. ***************)

Gives(s, reply) == [state |-> s, reply |-> reply]
Lasting(s, keys) == [s EXCEPT !.rows = RemoveAll(@, {ExpiryPlace(key) : key \in keys})]
Ending(s, key, time) ==
    IF time > s.now THEN [s EXCEPT !.rows = With(@, ExpiryPlace(key), PackInt(time))]
    ELSE Lasting([s EXCEPT !.strings = Without(@, key)], {key})

(* Goes on with the Unix time that a text stands for in a unit, if it is valid for the named command. *)
WithTime(s, name, unit, text, least, Then(_)) ==
    LET scale == IF unit \in {"ex", "exat"} THEN 1000 ELSE 1
        base == IF unit \in {"exat", "pxat"} THEN 0 ELSE s.now
    IN IF ~IsInt(text) THEN Gives(s, NoInteger)
       ELSE IF ToInt(text) > (Greatest - base) \div scale \/ ToInt(text) < (least + (scale - 1)) \div scale
       THEN Gives(s, SaysError("ERR invalid expire time in '" \o name \o "' command"))
       ELSE Then(base + scale * ToInt(text))

SETEX(s, name, unit, text, key, value, condition, comparand, wantsOld) ==
    LET ran == SET(s.strings, key, value, condition, comparand, wantsOld)
        isStored == SET(s.strings, key, value, condition, comparand, FALSE).reply = SaysOk
    IN WithTime(s, name, unit, text, 1,
                LAMBDA time : Gives(IF isStored THEN Ending([s EXCEPT !.strings = ran.data], key, time) ELSE s, ran.reply))

GETEX(s, key, unit, text) ==
    LET old == GET(s.strings, <<key>>).reply
    IN CASE unit = ""        -> Gives(s, old)
         [] unit = "persist" -> Gives(Lasting(s, {key}), old)
         [] OTHER -> WithTime(s, "getex", unit, text, 1, LAMBDA time : Gives(IF old = Silence THEN s ELSE Ending(s, key, time), old))

LowerCase(word) ==
    LET Small(i) == LET letter == SubSeq(word, i, i) IN ([N |-> "n", X |-> "x", G |-> "g", L |-> "l", T |-> "t"] @@ (letter :> letter))[letter]
    IN IF Len(word) = 2 THEN Small(1) \o Small(2) ELSE word

(* A key without an expiry counts as lasting longer than any. *)
EXPIRE(s, name, unit, key, text, options) ==
    LET given == {LowerCase(options[i]) : i \in DOMAIN options}
        unknown == SelectSeq(options, LAMBDA option : LowerCase(option) \notin {"nx", "xx", "gt", "lt"})
        Met(time) == CASE ~Expires(s, key) -> {"nx", "lt"} [] time > ExpiryOf(s, key) -> {"xx", "gt"}
                       [] time < ExpiryOf(s, key) -> {"xx", "lt"} [] OTHER -> {"xx"}
    IN CASE unknown # <<>> -> Gives(s, SaysError("ERR Unsupported option " \o unknown[1]))
         [] "nx" \in given /\ given # {"nx"} -> Gives(s, SaysError("ERR NX and XX, GT or LT options at the same time are not compatible"))
         [] {"gt", "lt"} \subseteq given -> Gives(s, SaysError("ERR GT and LT options at the same time are not compatible"))
         [] OTHER -> WithTime(s, name, unit, text, Least, LAMBDA time :
                IF Has(s.strings, key) /\ given \subseteq Met(time) THEN Gives(Ending(s, key, time), SaysInteger(1)) ELSE Gives(s, SaysInteger(0)))

TTL(s, key, from, scale) ==
    LET left == ExpiryOf(s, key) - from
    IN Gives(s, SaysInteger(IF ~Has(s.strings, key) THEN -2 ELSE IF ~Expires(s, key) THEN -1
                            ELSE left \div scale + (IF 2 * (left % scale) >= scale THEN 1 ELSE 0)))

(* A key loses its expiry when it goes, or is set without KEEPTTL. *)
Untimed(s, request) ==
    LET ran == Run(s.strings, request)
        words == <<request.key>> \o request.args
        replaced == CASE request.op \in {"set", "mset"} \/ (request.op = "msetnx" /\ ran.reply.n = 1) -> DOMAIN MSET(<<>>, words).data
                      [] request.op = "setif" /\ Len(words) = 5 -> {key \in {words[1]} : Run(s.strings, [request EXCEPT !.args[4] = ""]).reply = SaysOk}
                      [] OTHER -> {}
        after == [s EXCEPT !.strings = ran.data]
    IN Gives(IF s.rows = <<>> THEN after ELSE Lasting(after, replaced \cup (DOMAIN s.strings \ DOMAIN ran.data)), ran.reply)

Plain(s, request) ==
    LET op == request.op
        key == request.key
        args == request.args
        Amount(i) == args[i] \o args[i + 1] \o args[i + 2] \o args[i + 3]  \* three of them are empty
        units == [setex |-> "ex", psetex |-> "px", expire |-> "ex", pexpire |-> "px", expireat |-> "exat", pexpireat |-> "pxat"]
    IN CASE op = "setuntil"    -> SETEX(s, "set", args[5], Amount(6), key, args[1], args[2], args[3], args[4] # "")
         [] op \in {"setex", "psetex"} -> SETEX(s, op, units[op], args[1], key, args[2], "", "", FALSE)
         [] op = "getex"       -> GETEX(s, key, args[1], Amount(2))
         [] op \in DOMAIN units -> EXPIRE(s, op, units[op], key, args[1], Tail(args))
         [] op = "persist"     -> Gives(Lasting(s, {key}), SaysInteger(IF Expires(s, key) THEN 1 ELSE 0))
         [] op = "ttl"         -> TTL(s, key, s.now, 1000)
         [] op = "pttl"        -> TTL(s, key, s.now, 1)
         [] op = "expiretime"  -> TTL(s, key, 0, 1000)
         [] op = "pexpiretime" -> TTL(s, key, 0, 1)
         [] op = "time"        -> Gives(s, SaysWords(<<ToString(s.now \div 1000), ToString((s.now * 1000) % 1000000)>>))
         [] OTHER              -> Untimed(s, request)

(* Between slots a transfer takes several steps. Payments.tla checks that they come to this one. *)
TRANSFER(s, from, to, amount) ==
    LET has == Add(s.strings, from, 0).reply
        paid == INCRBY(DECRBY(s.strings, <<from, amount>>).data, <<to, amount>>)
    IN CASE from = to                 -> Gives(s, SaysError("ERR the two accounts are the same"))
         [] has.kind = "error"        -> Gives(s, has)
         [] has.n < ToInt(amount)     -> Gives(s, SaysError("NOFUNDS the account has less than that"))
         [] paid.reply.kind = "error" -> Gives(s, paid.reply)
         [] OTHER                     -> Gives([s EXCEPT !.strings = paid.data], SaysOk)

(********************* Ids. Only the form of their rows is the nodes'. *********************)

Kept == INSTANCE Ids

ONCE(s, request) ==
    LET lifetime == request.args[2]
        isRelative == IsInt(lifetime)
        digits == IF isRelative THEN lifetime ELSE SubSeq(lifetime, 2, Len(lifetime))
        end == IF isRelative THEN s.now + 1000 * ToInt(digits) + (IF "_fixes" \in s.lacks THEN 0 ELSE IdMargin) ELSE 1000 * ToInt(digits)
        ran == IF request.op = "transfer" THEN TRANSFER(s, request.key, request.args[3], request.args[4])
               ELSE Plain(s, [request EXCEPT !.op = request.args[3], !.key = request.args[4], !.args = SubSeq(@, 5, Len(@))])
        puts == Kept!Remember(s, request, end, ran.reply)
        rows[i \in 0..Len(puts)] == IF i = 0 THEN ran.state.rows ELSE With(rows[i - 1], puts[i].key, puts[i].value)
        Error(text) == Gives(s, SaysError(text))
    IN CASE lifetime \notin {digits, "@" \o digits} \/ ~IsInt(digits) \/ ToInt(digits) < 0 \/ ToInt(digits) > ToInt("100000000000") ->
                Error("ERR an id's lifetime must be a number of seconds, or @ and a Unix time in seconds")
         [] request.args[1] = "" /\ lifetime # "0" -> Error("ERR id must have from 1 to 64 bytes")
         [] s.now > end -> Error("IDEXPIRED the id's time has passed: an earlier attempt may have taken effect")
         [] Kept!IsRemembered(s, request) ->
                IF Kept!IsFirstCommand(s, request) THEN Gives(s, Kept!FirstReply(s, request))
                ELSE Error("IDREUSED the id was already used with another command")
         [] (request.op # "transfer" /\ request.args[3] \in s.lacks) \/ ran.reply = SaysError("ERR unknown command") -> Error("ERR unknown command")
         [] puts # <<>> /\ Len(puts[1].key \o puts[1].value) > LongestRow -> Error("ERR the command was not run: it writes a row that is too large")
         [] OTHER -> Gives([ran.state EXCEPT !.rows = rows[Len(puts)]], ran.reply)

Specified(s, request) ==
    CASE request.op = "transfer" /\ request.key = request.args[3] -> TRANSFER(s, request.key, request.key, request.args[4])
      [] request.op \in {"once", "appendonce", "transfer"} -> ONCE(s, request)
      [] request.op = "outcome" -> Gives(s, IF Kept!IsRemembered(s, request) THEN Kept!FirstReply(s, request) ELSE Silence)
      [] OTHER -> Plain(s, request)

OnlyReads(request) == request.op \in {"get", "exists", "mget", "dbsize", "strlen", "ttl", "pttl", "expiretime", "pexpiretime", "time", "outcome"}
=============================================================================
