------------------------------- MODULE Instep -------------------------------
(* What real services need beyond the standard modules. The definitions here *)
(* are the meaning; the evaluator and the generator each have a fast one.    *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Resources

(* Byte strings. FromInt gives the canonical decimal, IsInt says whether s   *)
(* is that of a 64-bit integer, and ToInt reads it. TLC's integers are       *)
(* narrower, so these definitions range over SmallInts only.                 *)
LOCAL SmallInts == -64..64
FromInt(i) == ToString(i)
IsInt(s) == \E i \in SmallInts : FromInt(i) = s
ToInt(s) == CHOOSE i \in SmallInts : FromInt(i) = s
AddFits(a, b) == a + b \in SmallInts

(* The bytes in a string, or in all keys and values of a function from       *)
(* strings to strings.                                                       *)
Size(x) ==
    LET RECURSIVE Sum(_)
        Sum(keys) == IF keys = {} THEN 0
                     ELSE LET k == CHOOSE k \in keys : TRUE
                          IN Len(k) + Len(x[k]) + Sum(keys \ {k})
    IN IF SubSeq(ToString(x), 1, 1) = "\"" THEN Len(x) ELSE Sum(DOMAIN x)

RemoveAll(f, keys) == [k \in DOMAIN f \ keys |-> f[k]]
Remove(f, key) == RemoveAll(f, {key})

(* Piece i of f, for i \in 0..n-1. Each key is in exactly one piece, picked  *)
(* by its digest. This definition, which TLC can run, puts all in piece 0.   *)
Bucket(f, i, n) == IF i = 0 THEN f ELSE <<>>

(* The members of S as a sequence, in the order in which CHOOSE meets them.  *)
InOrder(S) ==
    LET RECURSIVE Listed(_)
        Listed(rest) == IF rest = {} THEN <<>>
                        ELSE LET x == CHOOSE x \in rest : TRUE IN <<x>> \o Listed(rest \ {x})
    IN Listed(S)

(* Stands for x in comparisons with other fingerprints. It is x's digest, an  *)
(* integer of 64 bits. This definition, which TLC can run, gives a string.    *)
Fingerprint(x) == ToString(x)

(* The 32 bytes of a string's SHA-256. This definition, which TLC can run,   *)
(* only pads it to that length or more.                                      *)
Sha256(text) == text \o "................................"

(* The slot, in 0..16383, by which a cluster places a key in a group. This   *)
(* definition, which TLC can run, tells keys apart by their length.          *)
ClusterSlot(key) == Len(key)

(* A key of two bytes in that slot. This definition gives a longer one.      *)
SlotKey(slot) == LET key[n \in 0..slot] == IF n = 0 THEN "" ELSE key[n - 1] \o "." IN key[slot]

(* A sequence of strings as one string, and an integer as one of at most 8   *)
(* bytes. These definitions, which TLC can run, give longer strings.         *)
Pack(words) ==
    LET RECURSIVE From(_)
        From(i) == IF i > Len(words) THEN "" ELSE ToString(Len(words[i])) \o ":" \o words[i] \o From(i + 1)
    IN From(1)
Unpack(packed) ==
    LET RECURSIVE Words(_)
        Words(s) == LET Prefix(n) == ToString(n) \o ":"
                        n == CHOOSE n \in 0..Len(s) - 2 : Prefix(n) = SubSeq(s, 1, Len(Prefix(n)))
                        end == Len(Prefix(n)) + n
                    IN IF s = "" THEN <<>> ELSE <<SubSeq(s, end - n + 1, end)>> \o Words(SubSeq(s, end + 1, Len(s)))
    IN Words(packed)
PackInt(i) == ToString(i)
UnpackInt(word) ==
    LET RECURSIVE Digits(_)
        Digits(s) == IF s = "" THEN 0
                     ELSE 10 * Digits(SubSeq(s, 1, Len(s) - 1)) + (CHOOSE d \in 0..9 : ToString(d) = SubSeq(s, Len(s), Len(s)))
    IN IF SubSeq(word, 1, 1) = "-" THEN -Digits(SubSeq(word, 2, Len(word))) ELSE Digits(word)

(* A member of the set `shape` as a string, made with the four above. These  *)
(* definitions, which TLC can run, leave it as it is.                        *)
Encode(x, shape) == x
Decode(bytes, shape) == bytes

(* Always true. It tells compiled code that f[key] will be read soon.        *)
Expect(f, key) == TRUE

(* A running node takes `otherwise` if evaluating e is an error. A model has *)
(* this definition, so that a check reports such an error when it finds one. *)
TryOr(e, otherwise) == e

(* A log is a sequence that can drop its front. It holds the indices         *)
(* LogBase(l)+1 .. LogLast(l).                                               *)
NewLog(base) == [base |-> base, items |-> <<>>]
LogBase(l) == l.base
LogLast(l) == l.base + Len(l.items)
LogAt(l, i) == l.items[i - l.base]
LogSlice(l, from, to) == SubSeq(l.items, from - l.base, to - l.base)
LogAppend(l, x) == [l EXCEPT !.items = Append(@, x)]
LogConcat(l, s) == [l EXCEPT !.items = @ \o s]
(* Keep the indices up to i, or those after i, for i \in LogBase(l)..LogLast(l). *)
LogTruncate(l, i) == [l EXCEPT !.items = SubSeq(@, 1, i - l.base)]
LogDrop(l, i) == [base |-> i, items |-> SubSeq(l.items, i - l.base + 1, Len(l.items))]

(* A durable variable as of the node's last flush. The unsplit model flushes *)
(* at once.                                                                  *)
Flushed(x) == x
=============================================================================
