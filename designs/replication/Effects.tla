------------------------------- MODULE Effects ------------------------------
(* The state of any machine is two functions from strings to strings:        *)
(* `strings`, which clients may see as they are, and `rows`, in which        *)
(* Table.tla encodes all that a design declares. A write gives its reply and *)
(* a sequence of effects, which the library carries out in their order.      *)
EXTENDS Requests

RealSlots == FALSE  \* TRUE in a running node

(* A request comes to the group that owns the slot of c.key, so it may use no key of another slot. *)
(* The model's keys all count as one slot's, but for "far".                                       *)
IsAway(k, home) == (RealSlots \/ k = "far") /\ ClusterSlot(k) # home
Anywhere == -1

MayRead(s, key) ==
    Assert(s.home = Anywhere \/ ~IsAway(key, s.home), "the command reads a key of another slot than its first key's; declare that argument as a key")

(* `home` is the slot that may be read. `lacks` has the names in NewCommands that the group has not enabled. It also has *)
(* "_fixes" while a node may run release 0.5.0, and "_room" for a message that came while the group refused writes.      *)
StateLacking(strings, rows, now, lacks) == [strings |-> strings, rows |-> rows, now |-> now, lacks |-> lacks, home |-> Anywhere]
MachineState(strings, rows, now) == StateLacking(strings, rows, now, {})

Since(s, change) == change \notin s.lacks

Putting(space, key, value) == [kind |-> "put", space |-> space, key |-> key, value |-> value]
Dropping(space, key) == [kind |-> "drop", space |-> space, key |-> key, value |-> ""]

Store(key, value) == Putting("strings", key, value)
Erase(key) == Dropping("strings", key)

Does(reply, effects) == [reply |-> reply, effects |-> effects]
Fails(text) == Does(Failure(text), <<>>)
=============================================================================
