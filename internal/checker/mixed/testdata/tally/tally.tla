---- MODULE tally ----
EXTENDS Integers, Sequences

(* --algorithm tally {
    variables inbox = [s \in {1, 2} |-> <<>>], acct = [s \in {1, 2} |-> [sum |-> 0, count |-> 0]];
    process (Payer = 3) { pay: inbox[1] := Append(inbox[1], 100); pay2: inbox[2] := Append(inbox[2], 5); }
    process (S \in {1, 2}) {
    serve: while (TRUE) { await inbox[self] # <<>>;
        acct[self] := [sum |-> acct[self].sum + Head(inbox[self]), count |-> acct[self].count + 1];
        inbox[self] := Tail(inbox[self]); } }
} *)
Inv == acct[1].sum \in {0,100}
====
