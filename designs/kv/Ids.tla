--------------------------------- MODULE Ids --------------------------------
(* Ids that last as long as their clients ask. A command that has one is in  *)
(* IdOps, and its arguments begin with the id and its lifetime: a number of  *)
(* seconds, or "@" and a Unix time.                                          *)
(*                                                                           *)
(* An alarm for each id would take several times the id's own memory. So an  *)
(* id that has lapsed only counts as absent. One id in 40 has an alarm,      *)
(* which looks through some of the group's rows, and drops the lapsed ids.   *)
EXTENDS StateMachine

(* An id's row has its end, a short digest of its command, the parts of its reply, and a seal. Release 0.5.0 reads past the *)
(* seal. It writes none, and only as many parts as the reply needs. Stored rows go by the order of these kinds.            *)
LOCAL Kinds == <<"ok", "nil", "int", "bulk", "array", "list", "error">>
LOCAL Memo == Int \X Int \X Nat \X Int \X STRING \X Seq(Seq(STRING))
LOCAL EndAt(rows, place) == UnpackInt(Unpack(rows[place])[1])
LOCAL Counts(s, place) == place \in DOMAIN s.rows /\ EndAt(s.rows, place) >= s.now

(* What a repeat must say again, in 40 bits. *)
Digest(c) ==
    IF c.op = "recall" THEN UnpackInt(c.args[3])
    ELSE Fingerprint(<<c.op, c.key, c.args[1], SubSeq(c.args, 3, Len(c.args))>>) \div (256 * 65536)

(* Whoever chooses ids or commands can make that digest agree, and IdPlace too. So a seal has strong digests of both. *)
LOCAL IdSeal(c) == SubSeq(Sha256(Pack(<<c.key, c.args[1]>>)), 1, 12)
LOCAL CommandSeal(c) ==
    IF c.op = "recall" THEN c.args[4] ELSE SubSeq(Sha256(Pack(<<c.op, c.key, c.args[1]>> \o SubSeq(c.args, 3, Len(c.args)))), 1, 16)
LOCAL Contradicts(row, from, seal) == Len(Unpack(row)) = 7 /\ SubSeq(Unpack(row)[7], from, from + Len(seal) - 1) # seal

(* An id whose place another has gets a spare one. *)
LOCAL PlaceOf(s, c) ==
    LET usual == IdPlace(c)
        seal == IdSeal(c)
        spare == Pack(<<IdTable, Unpack(usual)[2], "", seal>>)
    IN IF Since(s, "_fixes") /\ (Counts(s, spare) \/ (Counts(s, usual) /\ Contradicts(s.rows[usual], 1, seal))) THEN spare ELSE usual

LOCAL RowOf(s, c, end, reply) ==
    LET memo == Encode(<<end, Digest(c), CHOOSE i \in 1..Len(Kinds) : Kinds[i] = reply.kind, reply.n, reply.text, reply.items>>, Memo)
    IN CASE Since(s, "_fixes") -> memo \o Pack(<<IdSeal(c) \o CommandSeal(c)>>)
         [] reply.kind = "ok"  -> Pack(<<PackInt(end), PackInt(Digest(c))>>)
         [] reply.kind = "int" -> Pack(<<PackInt(end), PackInt(Digest(c)), PackInt(reply.n)>>)
         [] OTHER              -> memo
PutId(s, c, end, reply) == Putting("rows", PlaceOf(s, c), RowOf(s, c, end, reply))

DropId(s, c) == Dropping("rows", PlaceOf(s, c))

IsRemembered(s, c) == Counts(s, PlaceOf(s, c))
IsFirstCommand(s, c) ==
    LET row == s.rows[PlaceOf(s, c)]
    IN UnpackInt(Unpack(row)[2]) = Digest(c) /\ ~(Since(s, "_fixes") /\ Contradicts(row, 13, CommandSeal(c)))
FirstReply(s, c) ==
    LET row == s.rows[PlaceOf(s, c)]
        memo == Decode(row, Memo)
    IN CASE Len(Unpack(row)) = 2 -> Ok
         [] Len(Unpack(row)) = 3 -> Number(UnpackInt(Unpack(row)[3]))
         [] memo[3] = 1 /\ Since(s, "_fixes") -> Ok  \* Receipts.tla puts more in it
         [] OTHER                -> Reply(Kinds[memo[3]], memo[4], memo[5], memo[6])

(* In the year 5138. A Unix time in milliseconds, given by mistake, is beyond it. *)
LastSecond == 100 * 1000000000

LOCAL IsDated(c) == c.args[2] # "" /\ SubSeq(c.args[2], 1, 1) = "@"
LOCAL Seconds(c) == IF IsDated(c) THEN SubSeq(c.args[2], 2, Len(c.args[2])) ELSE c.args[2]
Lasts(c) == c.args[2] # "0"

(* A minority's wrong clocks can make the group's time late as a lifetime begins, and early as it ends, by less than this in all. *)
LOCAL Margin(s) == IF Since(s, "_fixes") THEN 2000 ELSE 0

(* The last millisecond of the id of an attempt that was first, at the time `begun`. *)
IdEnd(s, c, begun) == 1000 * ToInt(Seconds(c)) + (IF IsDated(c) THEN 0 ELSE begun + Margin(s))

LOCAL Objection(s, c) ==
    CASE ~IsInt(Seconds(c)) \/ ToInt(Seconds(c)) \notin 0..LastSecond -> "ERR an id's lifetime must be a number of seconds, or @ and a Unix time in seconds"
      [] c.args[1] = "" /\ Lasts(c) -> "ERR id must have from 1 to 64 bytes"
      [] IdEnd(s, c, s.now) < s.now -> "IDEXPIRED the id's time has passed: an earlier attempt may have taken effect"
      [] OTHER                      -> ""

IsFirstAttempt(s, c) == Objection(s, c) = "" /\ ~IsRemembered(s, c)

(* The reply to any other. *)
Repeated(s, c) ==
    CASE Objection(s, c) # ""  -> Failure(Objection(s, c))
      [] ~IsFirstCommand(s, c) -> Failure("IDREUSED the id was already used with another command")
      [] OTHER                 -> FirstReply(s, c)

(* While memory is full, this runs in place of a command with an id. Its last argument but one is a payee, as a transfer's is. *)
AsRecall(c, payee) == [c EXCEPT !.op = "recall", !.args = <<c.args[1], c.args[2], PackInt(Digest(c)), CommandSeal(c), payee, "">>]
Recall(s, c) == Does(IF IsFirstAttempt(s, c) THEN OutOfMemory ELSE Repeated(s, c), <<>>)

(******************************** Forgetting *********************************)

(* There is an alarm for each AlarmBytes of ids, and it looks through SweptBytes of rows. So about an eighth of those have lapsed. *)
LOCAL AlarmBytes == 2560
LOCAL SweptBytes == 8 * AlarmBytes
(* Many ids may end at once, and requests wait for alarms. So those are spread, to stand for about this many bytes a millisecond. *)
LOCAL SweepPace == 256
LOCAL Paced(s) == Size(s.rows) \div (2 * SweepPace) + 1

(* The effects that keep a first attempt's reply until the time `end`. Its alarm comes within two more lifetimes. *)
(* A row that is larger than AlarmBytes has only one alarm, so that is told to look through more.                *)
LOCAL WithAlarm(s, put, end) ==
    LET place == put.key
        bytes == Size(place) + Size(put.value)
        lot == Fingerprint(place)
        paced == Paced(s)
        lifetime == IF end > s.now + 1000 THEN end - s.now ELSE 1000
        spread == IF Since(s, "_fixes") /\ lifetime < paced THEN lifetime ELSE paced
        delay == spread + ((lot \div AlarmBytes) % spread)
        shares == IF Since(s, "_fixes") /\ bytes > AlarmBytes THEN <<PackInt(bytes \div AlarmBytes)>> ELSE <<>>
    IN IF lot % AlarmBytes >= bytes THEN <<put>> ELSE <<put, Alarm(end + delay, Cmd("forget", <<Unpack(place)[2], place>> \o shares))>>

(* This always reads its arguments. So the compiler may compute them first, and need not write it out at each call. *)
LOCAL Keeping(s, c, end, reply) == CASE Size(c.op) + Size(reply.kind) + Size(PackInt(end - s.now)) > 0 -> WithAlarm(s, PutId(s, c, end, reply), end)
Remember(s, c, end, reply) == IF Lasts(c) THEN Keeping(s, c, end, reply) ELSE <<>>

LOCAL Sweep(s, c) ==
    LET shares == IF Since(s, "_fixes") /\ Len(c.args) > 1 THEN UnpackInt(c.args[2]) ELSE 1
        pieces == Size(s.rows) \div (shares * SweptBytes) + 1
        piece == Bucket(s.rows, Fingerprint(<<c.args[1], s.now>>) % pieces, pieces)
        lapsed == InOrder({p \in {c.args[1]} : p \in DOMAIN s.rows /\ EndAt(s.rows, p) < s.now})
                  \o InOrder({p \in DOMAIN piece : TableOf(p) = IdTable /\ EndAt(piece, p) < s.now})
    IN Does(Ok, [i \in 1..Len(lapsed) |-> Dropping("rows", lapsed[i])])

(* After an outage all the alarms may be due at once. One that is late only sets itself anew, so that they are spread again. *)
Forget(s, c) ==
    IF Since(s, "_fixes") /\ c.ticket > 1000
    THEN Does(Ok, <<Alarm(s.now + c.ticket + 1000 + (Fingerprint(c.args[1]) % Paced(s)), c)>>)
    ELSE Sweep(s, c)
=============================================================================
