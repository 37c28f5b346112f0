---- MODULE relay2 ----
(* A client asks a front, which hands the request to two mirrors. Each answers the client. *)
EXTENDS Integers, Sequences
(* --algorithm relay2 {
    variables asks = <<>>, work = [m \in {2, 3} |-> <<>>], replies = <<>>;
    process (Client = 0) variables got = 0, asked = 0; {
    ask:  while (asked < 3) {
              with (n \in 1..3) { asks := Append(asks, n) };
              asked := asked + 1;
    wait:     await replies # <<>>; got := Head(replies); replies := Tail(replies);
          }
    }
    process (Front = 1) {
    pass: while (TRUE) { await asks # <<>>; work[2] := Append(work[2], Head(asks)) || work[3] := Append(work[3], Head(asks)); asks := Tail(asks) }
    }
    process (Mirror \in {2, 3}) {
    serve: while (TRUE) { await work[self] # <<>>; replies := Append(replies, 2 * Head(work[self])); work[self] := Tail(work[self]) }
    }
} *)
Even == got % 2 = 0
====
