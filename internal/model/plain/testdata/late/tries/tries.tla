---- MODULE tries ----
(* A client numbers its requests, and uses only a reply with that number. After two tries without one it says -1. *)
EXTENDS Integers, Sequences
(* --algorithm tries {
    variables asks = <<>>, replies = <<>>;
    process (Client = 0) variables got = 0, id = 0, last = 0, left = 0; {
    ask:  while (id < 2) {
              with (n \in 1..2) { last := n }; id := id + 1; got := -1; left := 2;
    send:     while (got = -1 /\ left > 0) {
                  asks := Append(asks, [id |-> id, n |-> last]); left := left - 1;
    wait:         either { await replies # <<>>;
                           if (Head(replies).id = id) { got := Head(replies).v };
                           replies := Tail(replies); skip; }
                  or { skip };
              };
    done:     skip;
          }
    }
    process (Server = 1) {
    serve: while (TRUE) { await asks # <<>>; replies := Append(replies, [id |-> Head(asks).id, v |-> 2 * Head(asks).n]); asks := Tail(asks) }
    }
} *)
Right == got \in {0, -1, 2 * last}
====
