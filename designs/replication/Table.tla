-------------------------------- MODULE Table -------------------------------
(* A machine declares each of its tables as an instance of this module:      *)
(*                                                                           *)
(*   Accounts == INSTANCE Table WITH Name <- "accounts", Key <- STRING,      *)
(*                                   Row <- [balance: Int, held: Nat]        *)
(*                                                                           *)
(* Key and Row are shapes that Encode takes. A row belongs to the slot of    *)
(* its key's first part.                                                     *)
EXTENDS Effects

CONSTANTS Name, Key, Row

LOCAL Place(k) == Encode(<<Name, k>>, STRING \X Key)
LOCAL Readable(s, k) == LET place == Place(k) IN CASE MayRead(s, Unpack(place)[2]) -> place

Has(s, k) == Readable(s, k) \in DOMAIN s.rows
Get(s, k) == Decode(s.rows[Readable(s, k)], Row)

Put(k, row) == Putting("rows", Place(k), Encode(row, Row))
Drop(k) == Dropping("rows", Place(k))

(* The whole table as a function. It goes through the rows of all tables, so it is for invariants. *)
All(s) ==
    CASE Assert(s.home = Anywhere, "a command with a key reads a whole table, of which its group has only a part") ->
        [k \in {Decode(p, STRING \X Key)[2] : p \in {q \in DOMAIN s.rows : Unpack(q)[1] = Name}} |-> Get(s, k)]
=============================================================================
