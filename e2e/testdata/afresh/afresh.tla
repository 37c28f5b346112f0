------------------------------- MODULE afresh -------------------------------
(* Nothing is durable. The receiver leaves the third message unread.         *)
EXTENDS Integers, Sequences, Instep
(* --mpcal afresh {
    mapping macro Fifo {
        read { await $variable # <<>>; with (m = Head($variable)) { $variable := Tail($variable); yield m; } }
        write { yield Append($variable, $value); }
    }
    archetype Sender(ref net[_], ref port[_])
    variable sent = 0;  \* @status
    { send: while (TRUE) { with (r = port[self]) {
        sent := sent + r.body; net[2] := sent; port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> sent];
    } } }
    archetype Receiver(ref net[_])
    variable seen = 0;  \* @status
    { take: while (seen < 2) { seen := net[self]; } }
    variables network = [id \in {1, 2} |-> <<>>],
        \* @type: Int -> Int;
        clients = Ports({1});
    process (S = 1) == instance Sender(ref network[_], ref clients[_]) mapping @1[_] via Fifo mapping @2[_] via Port;
    process (R = 2) == instance Receiver(ref network[_]) mapping @1[_] via Fifo;
} *)
NothingInvented == seen <= sent
=============================================================================
