---- MODULE loner ----
EXTENDS Integers, Sequences
(* --algorithm loner {
    variables inbox = <<>>;
    process (Sender = 1) { send: inbox := Append(inbox, 3); }
    process (Receiver = 2) variable seen = 0; { take: await inbox # <<>>; seen := Head(inbox); inbox := Tail(inbox); }
    process (Loner = 3) variable worked = 0; { work: worked := 1; }
} *)
NothingInvented == seen \in {0, 3}
====
