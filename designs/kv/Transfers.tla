------------------------------ MODULE Transfers -----------------------------
(* Money moves between two counters in any groups.                           *)
(*                                                                           *)
(*   transfer  The payer's group locks the payer, and reserves the amount.   *)
(*   credit    The payee's group adds the amount, or refuses it. This is the *)
(*             moment at which the whole transfer happens.                   *)
(*   settle    The payer's group takes the amount off, answers the client,   *)
(*             and unlocks the payer behind its last transfer.               *)
(*                                                                           *)
(* So a locked balance is what is stored, less any part of what is reserved. *)
(* A debit that depends on which part is queued, and is tried again after    *)
(* the next settle. A credit waits for nothing, so there is no deadlock.     *)
(* Payments.tla checks that clients cannot tell this from one atomic step.   *)
EXTENDS Ids

MostQueued == 1  \* debits of one payer. instep.toml sets it.
LOCAL QueueBytes == 262144  \* about the most that they may take, since one step sends them all again

(* Each message begins with a slip: the client's arguments, then when the transfer began, and the token of its reply. *)
LOCAL Payee(slip) == slip[3]
LOCAL Amount(slip) == ToInt(slip[4])
LOCAL Begun(slip) == UnpackInt(slip[5])
LOCAL Token(slip) == slip[6]
LOCAL SlipOf(c) == SubSeq(c.args, 1, 6)

Debits == INSTANCE Table WITH Name <- "q", Key <- STRING \X Int, Row <- Seq(STRING)

(********************************* The lock **********************************)

(* `open` transfers have not ended. The key's expiry lies here meanwhile, so that it cannot pass before they have. *)
LOCAL HoldShape == [open: Int, reserved: Int, queued: Int, serial: Int, expiry: Int]
LOCAL Never == -1

LOCAL HoldOn(s, key) ==
    IF IsLocked(s, key) THEN Decode(LockNote(s, key), HoldShape)
    ELSE [open |-> 0, reserved |-> 0, queued |-> 0, serial |-> 0, expiry |-> IF Expires(s, key) THEN ExpiryOf(s, key) ELSE Never]

LOCAL Keep(key, hold) ==
    CASE hold.expiry = Never -> <<IF hold.open > 0 THEN Lock(key, Encode(hold, HoldShape)) ELSE Unlock(key)>>
      [] hold.open > 0       -> <<Lock(key, Encode(hold, HoldShape)), Persist(key)>>
      [] OTHER               -> <<Unlock(key), Expire(key, hold.expiry)>>

LOCAL HasEndedBy(time, hold) == hold.expiry # Never /\ hold.expiry < time

LOCAL InDoubt == "TRYAGAIN the key is in a transaction that has not ended"
LOCAL NoCounter == "ERR value is not an integer or out of range"

LOCAL Balance(s, key) == IF key \in DOMAIN s.strings THEN s.strings[key] ELSE "0"

(********************************* Vouchers **********************************)

(* `trust` can make a group forget a transfer whose settle is still to come, or send a settle twice. So the payer's *)
(* group keeps a voucher for each credit under way, which is the digest of its slip, and a settle must match one.   *)
(* Such a slip's token ends in the group's incarnation. The others were begun or sent while it kept no vouchers.    *)
Vouchers == INSTANCE Table WITH Name <- "v", Key <- STRING \X STRING, Row <- Int
LOCAL Mail == INSTANCE Parcels

(* After a reversal, a vouched settle answers nobody. The time keeps its client from getting a later transfer's reply. *)
LOCAL DatedToken(s, key, hold) == Pack(<<key, PackInt(hold.serial), PackInt(s.now)>>)

LOCAL MayBeVouched(slip) == Len(Unpack(Token(slip))) = 3
LOCAL IsVouched(slip) == Len(Unpack(Token(slip))) = 4
LOCAL VoucherKey(slip) == LET parts == Unpack(Token(slip)) IN <<parts[1], parts[2]>>
LOCAL WithToken(slip, parts) == Append(SubSeq(slip, 1, 5), Pack(parts))

LOCAL SendVouched(s, from, slip) ==
    LET sent == WithToken(slip, Append(Unpack(Token(slip)), Mail!Office(s.rows).incarnation))
    IN <<Vouchers!Put(VoucherKey(slip), Fingerprint(Pack(sent))), Send(Cmd("transfer.credit", <<Payee(slip)>> \o Append(sent, from)))>>

(********************************* The payee *********************************)

(* Only its own group's time ends a key. But a leader of release 0.5.0 gives a letter no time, and goes by the payer's. *)
LOCAL Deposit(s, slip) ==
    LET to == Payee(slip)
        hold == HoldOn(s, to)
        old == Balance(s, to)
    IN CASE HasEndedBy(IF Since(s, "_fixes") THEN s.now ELSE Begun(slip), hold) ->
                IF hold.open > 0 THEN Fails(InDoubt) ELSE Does(Ok, <<Erase(to), Store(to, slip[4])>>)
         [] "_room" \in s.lacks /\ to \notin DOMAIN s.strings -> Does(OutOfMemory, <<>>)
         [] ~IsInt(old)          -> Fails(NoCounter)
         [] AddFits(ToInt(old), Amount(slip))                 -> Does(Ok, <<Store(to, FromInt(ToInt(old) + Amount(slip)))>>)
         [] AddFits(ToInt(old) - hold.reserved, Amount(slip)) -> Fails(InDoubt)
         [] OTHER                -> Fails("ERR increment or decrement would overflow")

LOCAL Credit(s, slip, from) ==
    LET did == Deposit(s, slip)
    IN Does(Ok, Append(did.effects, Send(Cmd("transfer.settle", <<from>> \o Append(slip, did.reply.text)))))

(********************************* The payer *********************************)

LOCAL Withdraw(s, from, slip) == Store(from, FromInt(ToInt(s.strings[from]) - Amount(slip)))

(* A refusal that an id does not remember. *)
LOCAL IsPassing(s, reply) == reply.text = InDoubt \/ (reply = OutOfMemory /\ Since(s, "_fixes"))

(* Debits that began together may be of one pipeline, so none passes another. *)
LOCAL FollowsAQueued(s, from, slip, hold) == hold.queued > 0 /\ Since(s, "_fixes") /\ Begun(Debits!Get(s, <<from, hold.queued>>)) = Begun(slip)

LOCAL IsQueueFull(s, from, slip, hold) ==
    hold.queued >= MostQueued \/ (Since(s, "_fixes") /\ hold.queued * (Size(from) + Size(Pack(slip))) > QueueBytes)

(* The transfer ends with what `did` says. *)
LOCAL End(s, from, slip, hold, did) ==
    LET c == Cmd("transfer", <<from>> \o SubSeq(slip, 1, 4))
        memo == IF IsPassing(s, did.reply) /\ Lasts(c) THEN <<DropId(s, c)>>
                ELSE Remember(s, c, IdEnd([now |-> Begun(slip)], c), did.reply)
    IN Does(did.reply, did.effects \o Keep(from, [hold EXCEPT !.open = @ - 1]) \o memo)

LOCAL Attempt(s, from, slip, hold) ==
    LET balance == Balance(s, from)
        Ends(did) == End(s, from, slip, hold, did)
        Awaits(next, effect) == Does(Pending(Token(slip)), Append(Keep(from, next), effect))
        follows == FollowsAQueued(s, from, slip, hold)
    IN CASE HasEndedBy(Begun(slip), hold) -> Ends(Fails(InDoubt))
         [] ~IsInt(balance)               -> Ends(Fails(NoCounter))
         [] ~follows /\ ToInt(balance) < Amount(slip) -> Ends(Fails("NOFUNDS the account has less than that"))
         [] follows \/ ToInt(balance) - hold.reserved < Amount(slip) ->
                IF IsQueueFull(s, from, slip, hold) THEN Ends(Fails(InDoubt))
                ELSE Awaits([hold EXCEPT !.queued = @ + 1], Debits!Put(<<from, hold.queued + 1>>, slip))
         [] ClusterSlot(Payee(slip)) # ClusterSlot(from) ->
                IF Since(s, "_fixes") /\ MayBeVouched(slip)
                THEN Does(Pending(Token(slip)), Keep(from, [hold EXCEPT !.reserved = @ + Amount(slip)]) \o SendVouched(s, from, slip))
                ELSE Awaits([hold EXCEPT !.reserved = @ + Amount(slip)], Send(Cmd("transfer.credit", <<Payee(slip)>> \o Append(slip, from))))
         [] OTHER -> LET did == Deposit(s, slip)
                     IN Ends(IF did.reply = Ok THEN Does(Ok, Append(did.effects, Withdraw(s, from, slip))) ELSE did)

(* While the transfer is under way, its id lasts for ever, and makes a repeat wait for the same reply. *)
LOCAL Begin(s, c) ==
    LET hold == HoldOn(s, c.key)
        slip == c.args \o <<PackInt(s.now), IF Since(s, "_fixes") THEN DatedToken(s, c.key, hold) ELSE Pack(<<c.key, PackInt(hold.serial)>>)>>
        did == Attempt(s, c.key, slip, [hold EXCEPT !.open = @ + 1, !.serial = @ + 1])
    IN CASE c.key = Payee(c.args)            -> Fails("ERR the two accounts are the same")
         [] ~IsFirstAttempt(s, c)            -> Does(Repeated(s, c), <<>>)
         [] IsPending(did.reply) /\ Lasts(c) -> Does(did.reply, Append(did.effects, PutId(s, c, 2000 * LastSecond, did.reply)))
         [] OTHER                            -> did

LOCAL Settle(s, from, slip, refusal) ==
    LET hold == HoldOn(s, from)
        retries == [i \in 1..hold.queued |-> Send(Cmd("transfer.retry", <<from>> \o Debits!Get(s, <<from, i>>)))]
                   \o [i \in 1..hold.queued |-> Debits!Drop(<<from, i>>)]
    IN End(s, from, slip, [hold EXCEPT !.reserved = @ - Amount(slip), !.queued = 0],
           IF refusal = "" THEN Does(Ok, Append(retries, Withdraw(s, from, slip))) ELSE Does(Failure(refusal), retries))

(* A message's own reply goes to nobody. *)
LOCAL Answered(slip, did) == Does(Ok, IF IsPending(did.reply) THEN did.effects ELSE Append(did.effects, Resolve(Token(slip), did.reply)))

LOCAL Redeem(s, from, sent, refusal) ==
    LET key == VoucherKey(sent)
        slip == IF IsVouched(sent) THEN WithToken(sent, SubSeq(Unpack(Token(sent)), 1, 3)) ELSE sent
        settled == Answered(slip, Settle(s, from, slip, refusal))
    IN CASE ~IsVouched(sent) -> settled
         [] Vouchers!Has(s, key) /\ Vouchers!Get(s, key) = Fingerprint(Pack(sent)) -> Does(Ok, Append(settled.effects, Vouchers!Drop(key)))
         [] OTHER            -> Does(Ok, <<>>)

TransferStep(s, c) ==
    CASE c.op = "transfer"        -> Begin(s, c)
      [] c.op = "transfer.credit" -> Credit(s, SlipOf(c), c.args[7])
      [] c.op = "transfer.settle" -> IF Since(s, "_fixes") THEN Redeem(s, c.key, SlipOf(c), c.args[7])
                                     ELSE Answered(c.args, Settle(s, c.key, SlipOf(c), c.args[7]))
      [] c.op = "transfer.retry"  -> Answered(c.args, Attempt(s, c.key, c.args, HoldOn(s, c.key)))
=============================================================================
