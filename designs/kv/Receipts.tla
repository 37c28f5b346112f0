------------------------------ MODULE Receipts ------------------------------
(* What both ends keep of a transfer between slots, for as long as its id    *)
(* lasts. `trust` can make either end forget it. The payee's receipt then    *)
(* keeps it from being paid twice, and package backup, which reads these     *)
(* rows, lists each transfer that only one end has.                          *)
(*                                                                           *)
(* Each is an id, whose reply is an "ok" that says what was paid.            *)
EXTENDS Ids

(* c is the client's transfer. *)
LOCAL Entry(side, c) == Reply("ok", side, Pack(<<c.key, c.args[1], c.args[3], c.args[4]>>), <<>>)
Credited(c) == Entry(1, c)
Debited(c) == Entry(2, c)

LOCAL OwnId(words) == "an id of the store's own, which is longer than any that a client may give" \o Pack(words)

LOCAL Receipt(c) == Cmd("transfer.credit", <<c.args[3], OwnId(<<c.key, c.args[1], c.args[4]>>), c.args[2]>>)

(* The payer's time decides whether an id has ended, and may be used again. *)
Has(s, c, begun) == IsRemembered([s EXCEPT !.now = begun], Receipt(c))
Put(s, c, end) == Remember(s, Receipt(c), end, Credited(c))

(* The payer keeps a transfer of which nobody knows whether it was credited for 30 days. *)
PutDoubt(s, c, token) == Remember(s, Cmd("transfer.settle", <<c.key, OwnId(<<token>>), "1">>), s.now + 30 * 86400 * 1000, Entry(3, c))
=============================================================================
