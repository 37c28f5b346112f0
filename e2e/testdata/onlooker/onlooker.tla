------------------------------ MODULE onlooker ------------------------------
(* A counter, and a process that is only in the model.                       *)
EXTENDS Integers
(* --algorithm onlooker {
    fair process (Counter = 1) variable n = 0; { count: while (n < 9) { n := n + 1; } }
    fair process (Onlooker = 9) { look: await pc[1] = "Done"; }
} *)
Seen == pc[9] = "Done" => n = 9
Typed == DOMAIN pc # {} /\ pc \in [{1, 9} -> {"count", "look", "Done"}]
Ended == pc[1] = "Done" => n = 9
Small == n <= 5
AlwaysSmall == <>(n = 9) /\ \A k \in {5, 20} : [](n <= k)
NeverBig == ~<>(~Small)
SmallOnward == Init => []Small
Loose == TRUE
UsesLoose == n >= 0 /\ Loose
=============================================================================
