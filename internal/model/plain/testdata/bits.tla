\* Two queues with one reader each, macros that take the queue, sends that repeat, and a process that loses messages.
\* ends with: got = <<"x", "y">>
---- MODULE bits ----
EXTENDS Naturals, Sequences
Data == <<"x", "y">>
Without(i, s) == [j \in 1..Len(s) - 1 |-> IF j < i THEN s[j] ELSE s[j + 1]]
(* --algorithm bits {
    variables got = <<>>, data = <<>>, acks = <<>>;
    macro Send(m, queue) { queue := Append(queue, m) }
    macro Take(v, queue) { await queue # <<>>; v := Head(queue); queue := Tail(queue) }
    process (Sender = "S") variables at = 1, ack; {
    s: while (at <= Len(Data)) {
           either Send(<<Data[at], at % 2>>, data)
           or { Take(ack, acks); if (ack = at % 2) at := at + 1 }
       }
    }
    process (Receiver = "R") variables bit = 0, m; {
    r: while (TRUE) {
           Take(m, data);
           if (m[2] # bit) { bit := m[2]; got := Append(got, m[1]) };
           Send(bit, acks)
       }
    }
    process (Gremlin = "G") {
    g: while (TRUE) {
           either with (i \in 1..Len(data)) data := Without(i, data)
           or with (i \in 1..Len(acks)) acks := Without(i, acks)
       }
    }
} *)
Short == Len(data) <= 3 /\ Len(acks) <= 3
Prefix == got = SubSeq(Data, 1, Len(got))
====
---- CONFIG bits ----
CONSTRAINT Short
INVARIANT Prefix
CHECK_DEADLOCK FALSE
====
