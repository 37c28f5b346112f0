---- MODULE zoo ----
(* Nodes that send a value of every type, so that the generator's encodings meet the checker's. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
CONSTANTS NULL, zed
Node == 1..3
Digits(n) == {FromInt(i * 37) : i \in 0..n}
Typed(n, table, log, late) ==
    [flags |-> {n % 2 = 0, TRUE}, numbers |-> {0 - n, n * 1000, 3}, small |-> {n % 3, 63}, words |-> {"b", "ab", "", "B"},
     models |-> {zed, NULL, "NULL"}, texts |-> Digits(n % 20), table |-> table, part |-> Bucket(table, 0, 2), log |-> log, empty |-> <<>>,
     late |-> late, lates |-> {late, 0 - 1}, array |-> [i \in 0..2 |-> i * n], tuple |-> <<n, "x", TRUE>>,
     sparse |-> [i \in {n % 2, 2} |-> <<i>>], pairs |-> {<<1, "b">>, <<1, "a">>, <<0 - n, "c">>},
     sets |-> {{n}, {}, {1, 2}, {0 - 1}}, seqs |-> {SubSeq(<<3, 2, 1>>, i, 3) : i \in 1..4},
     shapes |-> {[b |-> 1], [a |-> n], [a |-> 1, b |-> 2], [c |-> "x"]}, byRecord |-> [r \in {[k |-> n], [k |-> 0]} |-> r.k],
     listed |-> InOrder(DOMAIN table), ordered |-> InOrder({n % 3, 63, 1}), print |-> Fingerprint(<<table, log, late, "x">>),
     unions |-> {n, "a", n % 2 = 0, [a |-> n], NULL}, oneOf |-> IF n % 2 = 0 THEN <<n>> ELSE FromInt(n),
     byWord |-> [w \in {"z", "a"} |-> n], funcs |-> {[i \in {j, 9} |-> n] : j \in 1..(n % 3)}]
Mixed(n, table, late) ==
    {n, "a", FromInt(n), TRUE, FALSE, NULL, zed, late, <<>>, <<n, "b">>, {}, {n, "c"}, [a |-> n], (2 :> 1), (1 :> n @@ 2 :> "d"), table, NewLog(n)}
(*
--mpcal zoo {
    archetype Keeper(ref typed[_], ref mixed[_], ref names[_], ref tick)
    variables
        \* @type: Bytes -> Bytes;
        table = <<>>,
        n = 0, log = NewLog(5), late, name;
    {
    run:
        while (TRUE) {
            either {
                await tick;
                tick := TRUE;
                typed[(self % 3) + 1] := Typed(n, table, log, late);
                mixed[(self % 3) + 1] := Mixed(n, table, late);
                names[(self % 3) + 1] := {name, NULL, zed};
                n := n + 1;
                table := (FromInt(n * 7919) :> FromInt(n)) @@ table;
                log := LogAppend(log, n);
                if (n = 5) { late := n; name := NULL; };
            } or {
                with (m = typed[self]) { assert m.tuple[3]; };
            } or {
                with (m = mixed[self]) { assert NULL \in m; };
            } or {
                with (m = names[self]) { assert zed \in m; };
            };
        };
    }

    variables a = Links(Node), b = Links(Node), c = Links(Node), tick = 1;

    process (P \in Node) == instance Keeper(ref a[_], ref b[_], ref c[_], ref tick)
        mapping @1[_] via Link mapping @2[_] via Link mapping @3[_] via Link mapping @4 via Timer;
}
*)
====
