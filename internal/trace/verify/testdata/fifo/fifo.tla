---- MODULE fifo ----
(* Node 1 tells node 3 of each number, and then tells node 2, which passes it on to node 3. *)
(* The macro Queue promises that node 3 hears from node 1 first. The real link does not.    *)
EXTENDS Integers, Sequences, TLC, Instep
(*
--mpcal fifo {
    mapping macro Queue {
        read {
            await Len($variable) > 0;
            with (m = Head($variable)) { $variable := Tail($variable); yield m; };
        }
        write { yield Append($variable, $value); }
    }

    mapping macro PerSender {
        read {
            with (i \in {i \in DOMAIN $variable : \A j \in 1..(i - 1) : $variable[j].from # $variable[i].from}, m = $variable[i]) {
                $variable := SubSeq($variable, 1, i - 1) \o SubSeq($variable, i + 1, Len($variable));
                yield m;
            };
        }
        write { yield Append($variable, $value); }
    }

    archetype Member(ref net[_], ref tick)
    variables n = 0;
    {
    run:
        while (TRUE) {
            if (self = 1) {
                await tick;
                tick := TRUE;
                n := n + 1;
                net[3] := [from |-> 1, n |-> n];
                net[2] := [from |-> 1, n |-> n];
            } else {
                with (m = net[self]) {
                    n := m.n;
                    if (self = 2) { net[3] := [from |-> 2, n |-> n]; };
                };
            };
        };
    }

    variables network = [p \in 1..3 |-> <<>>], tick = 1;

    process (P \in 1..3) == instance Member(ref network[_], ref tick) mapping @1[_] via Queue mapping @2 via Timer;
}
*)
====
