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
LOCAL Order(from, slip) == Cmd("transfer", <<from>> \o SubSeq(slip, 1, 4))
LOCAL EndOfId(s, from, slip) == IdEnd(s, Order(from, slip), Begun(slip))

Debits == INSTANCE Table WITH Name <- "q", Key <- STRING \X Int, Row <- Seq(STRING)

(********************************* The lock **********************************)

(* `open` transfers have not ended. The key's expiry lies here meanwhile, so that it cannot pass before they have. *)
LOCAL HoldShape == [open: Int, reserved: Int, queued: Int, serial: Int, expiry: Int]
LOCAL Never == -1

(* Release 0.5.0 reads past this rider of a lock's note, and leaves it out as it writes. So `run` names a time in which that *)
(* has settled nothing. `vouched` is what the run has reserved, and `behind` the pipelines that had to queue at the time `at`. *)
LOCAL RiderShape == [run: Int, vouched: Int, at: Int, behind: Seq(Int)]
LOCAL NoRider == [run |-> 0, vouched |-> 0, at |-> 0, behind |-> <<>>]

LOCAL HoldOn(s, key) ==
    IF IsLocked(s, key)
    THEN LET note == LockNote(s, key)
             old == Decode(note, HoldShape)
         IN [open |-> old.open, reserved |-> old.reserved, queued |-> old.queued, serial |-> old.serial, expiry |-> old.expiry,
             rider |-> IF Since(s, "_fixes") /\ Len(Unpack(note)) = 6 THEN Decode(Unpack(note)[6], RiderShape) ELSE NoRider]
    ELSE [open |-> 0, reserved |-> 0, queued |-> 0, serial |-> 0, expiry |-> IF Expires(s, key) THEN ExpiryOf(s, key) ELSE Never, rider |-> NoRider]

LOCAL Note(old, rider) == Encode(old, HoldShape) \o IF rider = NoRider THEN "" ELSE Pack(<<Encode(rider, RiderShape)>>)
LOCAL NoteOf(hold) == Note([open |-> hold.open, reserved |-> hold.reserved, queued |-> hold.queued, serial |-> hold.serial, expiry |-> hold.expiry], hold.rider)

LOCAL Keep(key, hold) ==
    CASE hold.expiry = Never -> <<IF hold.open > 0 THEN Lock(key, NoteOf(hold)) ELSE Unlock(key)>>
      [] hold.open > 0       -> <<Lock(key, NoteOf(hold)), Persist(key)>>
      [] OTHER               -> <<Unlock(key), Expire(key, hold.expiry)>>

LOCAL HasEndedBy(time, hold) == hold.expiry # Never /\ hold.expiry < time

LOCAL InDoubt == "TRYAGAIN the key is in a transaction that has not ended"
LOCAL Untraced == "ERR outcome unknown: the payer is debited, and a group has lost the record of the credit"
LOCAL Unmatched == "ERR outcome unknown: the write may still take effect"
LOCAL NoCounter == "ERR value is not an integer or out of range"

LOCAL Balance(s, key) == IF key \in DOMAIN s.strings THEN s.strings[key] ELSE "0"

(********************************* Vouchers **********************************)

(* `trust` can make a group forget a transfer whose settle is still to come, send a settle twice, or lose one. So the *)
(* payer's group keeps a voucher for each credit under way, which has its slip, and a settle must match one. Such a   *)
(* slip's token ends in a postmark. The others were begun or sent while the group kept no vouchers.                   *)
Vouchers == INSTANCE Table WITH Name <- "v", Key <- STRING \X STRING, Row <- [run: Int, sent: Seq(STRING)]
LOCAL Receipts == INSTANCE Receipts
LOCAL Mail == INSTANCE Parcels
LOCAL Era(s) == Mail!Office(s.rows).incarnation

(* The payer's incarnation at the first credit, how many were sent before this one, and whether it may have lost a settle. *)
LOCAL PostmarkShape == [era: STRING, tries: Int, forgetful: BOOLEAN]

(* After a reversal, a vouched settle answers nobody. The time keeps its client from getting a later transfer's reply. *)
LOCAL DatedToken(s, key, hold, follows) == Pack(<<key, PackInt(hold.serial), Pack(<<PackInt(s.now), IF follows THEN "behind" ELSE "">>)>>)

LOCAL MayBeVouched(slip) == Len(Unpack(Token(slip))) = 3
LOCAL IsVouched(slip) == Len(Unpack(Token(slip))) = 4
LOCAL PostmarkOf(slip) == Decode(Unpack(Token(slip))[4], PostmarkShape)
LOCAL VoucherKey(token) == LET parts == Unpack(token) IN <<parts[1], parts[2]>>
LOCAL WithToken(slip, parts) == Append(SubSeq(slip, 1, 5), Pack(parts))
LOCAL Unmarked(sent) == WithToken(sent, SubSeq(Unpack(Token(sent)), 1, 3))

LOCAL SendVouched(from, slip, run, postmark) ==
    LET sent == WithToken(slip, Append(Unpack(Token(slip)), Encode(postmark, PostmarkShape)))
    IN <<Vouchers!Put(VoucherKey(Token(slip)), [run |-> run, sent |-> sent]), Send(Cmd("transfer.credit", <<Payee(slip)>> \o Append(sent, from)))>>

(********************************* Reminders *********************************)

(* While a voucher stays, an alarm sends an echo by way of the payee, ever more seldom. Messages keep their order, so if the *)
(* echo finds the voucher still there, the credit or its settle is lost.                                                    *)
(* Both have ops that release 0.5.0 knows, or they would keep a cluster from going back to it. It takes the alarm for one of *)
(* Ids.tla, and drops an echo, which is a credit or a settle with too few words.                                            *)
LOCAL Patience == 4000
LOCAL Reminder(key) == Cmd("forget", <<key[1], "", "", key[2]>>)
IsReminder(s, c) == c.op = "forget" /\ Len(c.args) = 3 /\ Since(s, "_fixes")
LOCAL IsEcho(c) == Len(c.args) < 7

(* One of another run may have been settled. *)
LOCAL IsUnsettled(s, key) == Vouchers!Has(s, key) /\ Vouchers!Get(s, key).run = HoldOn(s, key[1]).rider.run

LOCAL Remind(s, key) ==
    LET sent == Vouchers!Get(s, key).sent
    IN Does(Ok, IF ~IsUnsettled(s, key) THEN <<>>
                ELSE <<Alarm(s.now + Patience + 3 * (s.now - Begun(sent)), Reminder(key)), Send(Cmd("transfer.credit", <<Payee(sent), Token(sent)>>))>>)

LOCAL Echo(s, token) == Does(Ok, IF Since(s, "_fixes") THEN <<Send(Cmd("transfer.settle", <<VoucherKey(token)[1], token>>))>> ELSE <<>>)

LOCAL SendAgain(s, token) ==
    LET key == VoucherKey(token)
        voucher == Vouchers!Get(s, key)
        last == PostmarkOf(voucher.sent)
    IN Does(Ok, IF ~IsUnsettled(s, key) \/ Token(voucher.sent) # token THEN <<>>
                ELSE SendVouched(key[1], Unmarked(voucher.sent), voucher.run, [last EXCEPT !.tries = @ + 1, !.forgetful = last.era # Era(s) \/ last.tries > 0]))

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

(* A settle has the refusal, if any, and then a word more if the payee has a receipt. *)
LOCAL Settling(from, slip, words) == Send(Cmd("transfer.settle", <<from>> \o slip \o words))

(* A payer that has forgotten nothing repeats a credit only if the payee has forgotten it, and an id only once that has ended. *)
LOCAL VouchedCredit(s, slip, from) ==
    LET order == Order(from, slip)
        mark == PostmarkOf(slip)
        lasts == Lasts(order) /\ EndOfId(s, from, slip) >= s.now
        receipted == Append(Receipts!Put(s, order, EndOfId(s, from, slip)), Settling(from, slip, <<"", "receipt">>))
        did == IF lasts /\ "_room" \in s.lacks THEN Does(OutOfMemory, <<>>) ELSE Deposit(s, slip)
    IN CASE Lasts(order) /\ Receipts!Has(s, order, Begun(slip)) -> receipted
         [] mark.tries > 0 /\ ~lasts /\ (mark.forgetful \/ Era(s) = "") -> <<Settling(from, slip, <<Untraced>>)>>
         [] did.reply = Ok /\ lasts -> did.effects \o receipted
         [] OTHER                   -> Append(did.effects, Settling(from, slip, <<did.reply.text>>))

LOCAL Credit(s, slip, from) ==
    IF Since(s, "_fixes") /\ IsVouched(slip) THEN Does(Ok, VouchedCredit(s, slip, from))
    ELSE LET did == Deposit(s, slip) IN Does(Ok, Append(did.effects, Settling(from, slip, <<did.reply.text>>)))

(********************************* The payer *********************************)

LOCAL Withdraw(s, from, slip) == Store(from, FromInt(ToInt(s.strings[from]) - Amount(slip)))

(* A refusal that an id does not remember. *)
LOCAL IsPassing(s, reply) == reply.text = InDoubt \/ (reply = OutOfMemory /\ Since(s, "_fixes"))

(* The library keeps the order of a connection's debits, but for those of one batch. It tells connections apart by id or ticket. *)
LOCAL Pipeline(c) == IF c.id = "" THEN c.ticket ELSE Fingerprint(c.id)
LOCAL IsBehind(s, c, hold) == hold.rider.at = s.now /\ \E i \in 1..Len(hold.rider.behind) : hold.rider.behind[i] = Pipeline(c)
LOCAL PutBehind(s, c, hold) ==
    IF IsBehind(s, c, hold) \/ c.op # "transfer" \/ ~Since(s, "_fixes") THEN hold
    ELSE [hold EXCEPT !.rider.behind = Append(IF hold.rider.at = s.now THEN @ ELSE <<>>, Pipeline(c)), !.rider.at = s.now]
LOCAL Unqueued(hold) == [hold EXCEPT !.rider.behind = <<>>, !.rider.at = 0]

LOCAL FollowsAQueued(s, slip, hold) ==
    hold.queued > 0 /\ Since(s, "_fixes") /\ MayBeVouched(slip) /\ Unpack(Unpack(Token(slip))[3])[2] # ""

LOCAL IsQueueFull(s, from, slip, hold) ==
    hold.queued >= MostQueued \/ (Since(s, "_fixes") /\ hold.queued * (Size(from) + Size(Pack(slip))) > QueueBytes)

(* The transfer ends with what `did` says. Its id keeps the reply `kept`. *)
LOCAL End(s, from, slip, hold, did, kept) ==
    LET c == Order(from, slip)
        memo == IF IsPassing(s, did.reply) /\ Lasts(c) THEN <<DropId(s, c)>> ELSE Remember(s, c, EndOfId(s, from, slip), kept)
    IN Does(did.reply, did.effects \o Keep(from, [hold EXCEPT !.open = @ - 1]) \o memo)

LOCAL Reserve(s, from, slip, hold) ==
    LET run == IF hold.rider.run = 0 THEN Fingerprint(Token(slip)) ELSE hold.rider.run
    IN Keep(from, [hold EXCEPT !.reserved = @ + Amount(slip), !.rider.vouched = @ + Amount(slip), !.rider.run = run])
       \o Append(SendVouched(from, slip, run, [era |-> Era(s), tries |-> 0, forgetful |-> FALSE]), Alarm(s.now + Patience, Reminder(VoucherKey(Token(slip)))))

(* c is the request, or the message that tries it again. *)
LOCAL Attempt(s, c, slip, hold) ==
    LET from == c.key
        balance == Balance(s, from)
        Ends(did) == End(s, from, slip, hold, did, did.reply)
        Awaits(next, effect) == Does(Pending(Token(slip)), Append(Keep(from, next), effect))
        follows == FollowsAQueued(s, slip, hold)
    IN CASE HasEndedBy(Begun(slip), hold) -> Ends(Fails(InDoubt))
         [] ~IsInt(balance)               -> Ends(Fails(NoCounter))
         [] ~follows /\ ToInt(balance) < Amount(slip) -> Ends(Fails("NOFUNDS the account has less than that"))
         [] follows \/ ToInt(balance) - hold.reserved < Amount(slip) ->
                IF IsQueueFull(s, from, slip, hold) THEN Ends(Fails(InDoubt))
                ELSE Awaits([PutBehind(s, c, hold) EXCEPT !.queued = @ + 1], Debits!Put(<<from, hold.queued + 1>>, slip))
         [] ClusterSlot(Payee(slip)) # ClusterSlot(from) ->
                IF Since(s, "_fixes") /\ MayBeVouched(slip) THEN Does(Pending(Token(slip)), Reserve(s, from, slip, hold))
                ELSE Awaits([hold EXCEPT !.reserved = @ + Amount(slip)], Send(Cmd("transfer.credit", <<Payee(slip)>> \o Append(slip, from))))
         [] OTHER -> LET did == Deposit(s, slip)
                     IN Ends(IF did.reply = Ok THEN Does(Ok, Append(did.effects, Withdraw(s, from, slip))) ELSE did)

(* The repeat of a debit that has yet to send its credit holds up its pipeline, as the debit did. *)
LOCAL Repeat(s, c, hold) ==
    LET reply == Repeated(s, c)
        token == reply.items[1][1]
    IN Does(reply, IF IsPending(reply) /\ Since(s, "_fixes") /\ Len(Unpack(token)) = 3 /\ hold.open > 0 /\ ~Vouchers!Has(s, VoucherKey(token))
                   THEN Keep(c.key, PutBehind(s, c, hold)) ELSE <<>>)

(* While the transfer is under way, its id lasts for ever, and makes a repeat wait for the same reply. *)
LOCAL Begin(s, c) ==
    LET hold == HoldOn(s, c.key)
        follows == IsBehind(s, c, hold)
        slip == c.args \o <<PackInt(s.now), IF Since(s, "_fixes") THEN DatedToken(s, c.key, hold, follows) ELSE Pack(<<c.key, PackInt(hold.serial)>>)>>
        did == Attempt(s, c, slip, [hold EXCEPT !.open = @ + 1, !.serial = @ + 1])
    IN CASE c.key = Payee(c.args)            -> Fails("ERR the two accounts are the same")
         [] ~IsFirstAttempt(s, c)            -> Repeat(s, c, hold)
         [] follows /\ hold.queued = 0       -> Fails(InDoubt)  \* the one ahead is being tried again
         [] IsPending(did.reply) /\ Lasts(c) -> Does(did.reply, Append(did.effects, PutId(s, c, 2000 * LastSecond, did.reply)))
         [] OTHER                            -> did

(* A credit that cannot be traced has most likely been made, and to debit the payer makes no money. *)
LOCAL Settle(s, c, slip, hold) ==
    LET from == c.key
        refusal == c.args[7]
        retries == [i \in 1..hold.queued |-> Send(Cmd("transfer.retry", <<from>> \o Debits!Get(s, <<from, i>>)))]
                   \o [i \in 1..hold.queued |-> Debits!Drop(<<from, i>>)]
        did == CASE refusal = "" -> Does(Ok, Append(retries, Withdraw(s, from, slip)))
                 [] refusal = Untraced /\ Since(s, "_fixes") ->
                        Does(Failure(refusal), retries \o <<Withdraw(s, from, slip)>> \o Receipts!PutDoubt(s, Order(from, slip), Token(slip)))
                 [] OTHER        -> Does(Failure(refusal), retries)
    IN End(s, from, slip, [Unqueued(hold) EXCEPT !.reserved = @ - Amount(slip), !.queued = 0], did,
           IF Len(c.args) > 7 /\ Since(s, "_fixes") THEN Receipts!Debited(Order(from, slip)) ELSE did.reply)

(* A message's own reply goes to nobody. *)
LOCAL Answered(slip, did) == Does(Ok, IF IsPending(did.reply) THEN did.effects ELSE Append(did.effects, Resolve(Token(slip), did.reply)))

(* In a group that has been trusted, a settle without a voucher may be a forgotten transfer's, with the token of an open one. *)
LOCAL Told(s, sent, did) == IF Era(s) = "" \/ IsVouched(sent) THEN did ELSE [did EXCEPT !.reply = Failure(Unmatched)]

LOCAL Redeem(s, c) ==
    LET sent == SlipOf(c)
        key == VoucherKey(Token(sent))
        hold == HoldOn(s, c.key)
        Settled(slip, before) == Answered(slip, Told(s, sent, Settle(s, c, slip, before))).effects
    IN CASE ~IsVouched(sent) -> IF hold.reserved - hold.rider.vouched >= Amount(sent) THEN Settled(sent, hold) ELSE <<>>
         [] Vouchers!Has(s, key) /\ Vouchers!Get(s, key).sent = sent ->
                Settled(Unmarked(sent), IF IsUnsettled(s, key) THEN [hold EXCEPT !.rider.vouched = @ - Amount(sent)] ELSE hold)
                \o <<Vouchers!Drop(key), Cancel(Reminder(key))>>
         [] OTHER            -> <<>>

TransferStep(s, c) ==
    CASE c.op = "transfer"        -> Begin(s, c)
      [] c.op = "forget"          -> Remind(s, <<c.key, c.args[3]>>)
      [] c.op = "transfer.credit" -> IF IsEcho(c) THEN Echo(s, c.args[1]) ELSE Credit(s, SlipOf(c), c.args[7])
      [] c.op = "transfer.settle" -> CASE IsEcho(c)          -> SendAgain(s, c.args[1])
                                       [] Since(s, "_fixes") -> Does(Ok, Redeem(s, c))
                                       [] OTHER              -> Answered(c.args, Settle(s, c, SlipOf(c), HoldOn(s, c.key)))
      [] c.op = "transfer.retry"  -> Answered(c.args, Attempt(s, c, c.args, Unqueued(HoldOn(s, c.key))))
=============================================================================
