------------------------------ MODULE Commands ------------------------------
(* The machine with which the library is checked. It has a command of each   *)
(* kind that the library can tell apart. `follow` writes a key that only the *)
(* state names. `lease` and `remind` store a string that lasts 1 ms.         *)
EXTENDS StateMachine

Links == INSTANCE Table WITH Name <- "links", Key <- STRING, Row <- STRING

GetOp == "get"
SetOp == "set"
SetAllOp == "mset"
DeleteOp == "del"
CountOp == "dbsize"

FreeingOps == {"unlink"}
IdOps == {"link once"}
Recalling(c) == [c EXCEPT !.op = "recall"]
GrowingOps == {"follow"}
OneKeyOps == {"link"}
TimedOps == {"lease", "remind", "time", "lend", "nag", "snooze"}
AlarmOps == {"del", "snooze"}
LaterOps == {"link"}

IsRead(c) == c.op \in {"get", "mget", "time", "dbsize"}

(* The last item of an mget is its first key's link. *)
Query(s, c) ==
    IF c.op = "get" THEN LookupString(s, c.key)
    ELSE IF c.op = "time" THEN Number(s.now)
    ELSE IF c.op = "dbsize" THEN Number(Cardinality({k \in DOMAIN s.strings : HasString(s, k)}))
    ELSE Array(Append([i \in 1..Words(c) |-> IF HasString(s, Word(c, i)) THEN <<s.strings[Word(c, i)]>> ELSE <<>>],
                      IF Links!Has(s, c.key) THEN <<Links!Get(s, c.key)>> ELSE <<>>))

Count(old, key, by) ==
    LET text == IF old = Null THEN "0" ELSE old.text
    IN IF IsInt(text) THEN Does(Number(ToInt(text) + by), <<Store(key, FromInt(ToInt(text) + by))>>)
       ELSE Fails("ERR value is not an integer or out of range")

(* Its arguments are <<value, condition, comparand, get>>. *)
SetIf(old, c) == Does(old, IF c.args[2] = "nx" /\ old # Null THEN <<>> ELSE <<Store(c.key, c.args[1])>>)

(* `tell` has its first argument heard at each key among the others. Both keep all that they have had. *)
(* `offer` sends `lend`, which is a `lease`.                                                         *)
MessageOps == {"hear", "lend", "free"}
Keep(s, name, c) == LET place == Pack(<<name, c.key>>)
                    IN Putting("rows", place, (IF place \in DOMAIN s.rows THEN s.rows[place] ELSE "") \o c.args[1])

(* `lock` gives its key a value that nobody may see or change, until `free` has come by way of its argument. *)
LockingOps == {"lock", "poke"}
EndsAtOnce(c) == c.op = "poke"
Hide(s, c) == Does(Pending(c.key), IF IsLocked(s, c.key) THEN <<>>
                                   ELSE <<Lock(c.key, ""), Store(c.key, "hidden"), Send(Cmd("free", <<c.args[1], c.key>>))>>)
Free(s, c) == Does(Ok, IF c.key # c.args[1] THEN <<Send(Cmd("free", <<c.args[1], c.args[1]>>))>>
                       ELSE <<Unlock(c.key), Erase(c.key), Resolve(c.key, IF LookupString(s, c.key) = Bulk("hidden") THEN Ok ELSE Bulk("hidden"))>>)

Step(s, c) ==
    LET old == LookupString(s, c.key)
        Until(deadline) == Does(Number(s.now), <<Store(c.key, FromInt(s.now + 1)), deadline>>)
    IN CASE c.op \in {"set", "mset"} -> Does(Ok, [i \in 1..Words(c) |-> IF i % 2 = 1 THEN Persist(Word(c, i)) ELSE Store(Word(c, i - 1), Word(c, i))])
         [] c.op = "del"    -> Does(Number(Cardinality({k \in Keys(c) : HasString(s, k)})), [i \in 1..Words(c) |-> Erase(Word(c, i))])
         [] c.op = "incrby" -> Count(old, c.key, ToInt(c.args[1]))
         [] c.op = "decrby" -> Count(old, c.key, 0 - ToInt(c.args[1]))
         [] c.op = "setif"  -> SetIf(old, c)
         [] c.op \in {"lease", "lend"} -> Until(Expire(c.key, s.now + 1))
         [] c.op = "remind" -> Until(Alarm(s.now + 1, Cmd("del", <<c.key>>)))
         [] c.op = "nag"    -> Until(Alarm(s.now + 1, Cmd("snooze", <<c.key>>)))
         [] c.op = "snooze" -> Does(Ok, <<Alarm(s.now, Cmd("del", <<c.key>>))>>)
         [] c.op = "link"   -> Does(Ok, <<Links!Put(c.key, c.args[1])>>)
         [] c.op = "unlink" -> Does(Ok, <<Links!Drop(c.key), Dropping("rows", Pack(<<IdTable, "far">>))>>)
         [] c.op \in {"link once", "recall"} /\ Links!Has(s, c.key) -> Does(Ok, <<>>)
         [] c.op = "link once" -> Does(Ok, <<Links!Put(c.key, "b")>>)
         [] c.op = "recall" -> Does(OutOfMemory, <<>>)
         [] c.op = "follow" -> IF Links!Has(s, c.key) THEN Does(Ok, <<Store(Links!Get(s, c.key), c.args[1]), Links!Drop(c.key)>>)
                               ELSE Does(Null, <<>>)
         [] c.op = "tell"   -> Does(Ok, <<Keep(s, "told", c)>> \o [i \in 1..Len(c.args) - 1 |-> Send(Cmd("hear", <<c.args[i + 1], c.args[1]>>))])
         [] c.op = "offer"  -> Does(Ok, <<Send(Cmd("lend", <<c.key>>))>>)
         [] c.op = "lock"   -> Hide(s, c)
         [] c.op = "poke"   -> Does(Ok, <<>>)
         [] c.op = "free"   -> Free(s, c)
         [] c.op = "hear"   -> Does(Ok, <<Keep(s, "heard", c)>> \o IF c.args[1] = "echo" THEN <<Send(Cmd("hear", <<c.key, "">>))>> ELSE <<>>)
         [] OTHER           -> Fails("ERR unknown command")

Depth == 3
Delays == {2}
=============================================================================
