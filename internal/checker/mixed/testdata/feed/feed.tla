---- MODULE feed ----
(* No step reads the mailbox journal, and served is a ghost. So nodes keep neither. *)
EXTENDS Integers, Sequences
(* --algorithm feed {
    variables requests = <<>>, replies = <<>>, journal = <<>>, served = 0;
    process (Client = 0) variable got = 0; {
    ask:  with (n \in 1..2) { requests := Append(requests, n) };
    wait: await replies # <<>>; got := Head(replies); replies := Tail(replies);
    note: skip;
    }
    process (Server = 1) variable count = 0; {
    serve: while (TRUE) {
               await requests # <<>>;
               count := count + 1; served := served + 1; journal := Append(journal, count);
               requests := Tail(requests); replies := Append(replies, count);
           }
    }
} *)
AllAreCounted == served = count /\ got <= count
====
