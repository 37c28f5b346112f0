---- MODULE Edits ----
(* Every kind of edit, and every way in which an edited value could be shared. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
CONSTANT Keys

(* Records of more forms than replay has code for. *)
Names == <<"a", "b", "c", "d", "e">>
Message(k, n, key) ==
    IF n % 7 = 0 THEN [type |-> key]
    ELSE [type |-> Names[(k % 5) + 1], body |-> IF n % 7 = 1 THEN <<k>> ELSE [kind |-> Names[(n % 7) - 1], n |-> n]]
IsFirst(name) == name = "a" \/ name = "b"
Summary(m) ==
    CASE "body" \notin DOMAIN m -> m.type
      [] m.type = "e" \/ Cardinality(DOMAIN m.body) = 1 -> "short"
      [] IsFirst(m.type) /\ ~IsFirst(m.body.kind) -> m.body.kind \o FromInt(m.body.n)
      [] OTHER -> IF m.type # m.body.kind THEN m.type ELSE "same"

(* Op(x), in a form that the compiler does not see through. *)
RECURSIVE Opaque(_, _, _)
Opaque(x, n, Op(_)) == IF n = 0 THEN x ELSE Op(Opaque(x, n - 1, Op))
(*
--mpcal Edits {
    macro Put(k, n) { table := (FromInt(k) :> FromInt(n * n)) @@ table; }
    macro Spread(k) { Put(k, 2); Put(k \div 2, 3); Put(k \div 3, 4); Put(k \div 4, 5); Put(k \div 5, 6); }
    macro Rewind(x) { tape := LogTruncate(tape, LogLast(tape) - 1); tape := LogAppend(tape, x); }

    archetype Editor()
    variables
        table = <<>>, copy = <<>>, other = <<>>, queue = <<>>, older = <<>>, set = {}, log = NewLog(0),
        nest = [table |-> <<>>, queues |-> <<<<>>, <<>>>>], array = [i \in 1..Keys |-> 0], text = "", mail = <<>>, last = <<>>,
        many = 1..Keys, fewer = {}, long = [i \in 1..Keys |-> i], sparse = [i \in 0..Keys |-> i],
        tape = LogConcat(NewLog(0), [i \in 1..Keys |-> i]), reel = NewLog(0);
    {
    run:
        while (TRUE) {
            with (k \in 1..Keys, n \in 1..Keys, key = FromInt(k)) {
                either { Put(k, n); } or { Put(n, k); Put(k, k); }
                or { table := Remove(table, key); }
                or { table := RemoveAll(table, {key, FromInt(n)}); }
                or { await key \in DOMAIN table; table[key] := FromInt(n); }
                or { await key \in DOMAIN table; text := table[key]; }
                or { await key \in DOMAIN table; text := SubSeq(table[key], 1, 1) \o ""; table[key] := FromInt(n); }
                or { await key \in DOMAIN table; with (v = table[key]) { table[key] := FromInt(n); text := v; }; }
                or { with (was = table) { Put(k, n); copy := was; }; }
                or { copy := table; }
                or { copy := (key :> "x") @@ copy; }
                or { table := Bucket(copy, k % 3, 3) @@ table; }
                or { other := (k :> <<n>>) @@ other; }
                or { other := [i \in {k, n} |-> <<Size(table)>>] @@ other; }
                or { await k \in DOMAIN other; other[k] := Append(other[k], Cardinality(DOMAIN table)); }
                or { other := Remove(other, k); }
                or { queue := Append(queue, n); } or { queue := queue \o <<k, n>>; }
                or { await queue # <<>>; queue := Tail(queue); }
                or { await queue # <<>>; queue := SubSeq(queue, 1, Len(queue) - 1); }
                or { await queue # <<>>; queue[1] := k; }
                or { older := queue; } or { older := Append(older, k); }
                or { set := set \cup {k, n}; } or { set := set \ {k}; }
                or { log := LogAppend(log, [n |-> n]); } or { log := LogConcat(log, <<[n |-> k]>>); }
                or { await LogLast(log) > LogBase(log); log := LogTruncate(log, LogLast(log) - 1); }
                or { await LogLast(log) > LogBase(log); log := LogDrop(log, LogBase(log) + 1); }
                or { nest.table := (key :> FromInt(n)) @@ nest.table; }
                or { nest.table := table; }
                or { copy := nest.table; }
                or { nest.queues[(k % 2) + 1] := Append(nest.queues[(k % 2) + 1], n); }
                or { nest.queues[1] := nest.queues[2]; }
                or { Spread(k); Spread(n); Spread(Keys + 1 - k); Spread(Keys + 1 - n); Put(k, 1); }
                or { with (m = Message(k, n, key)) { mail := Append(mail, m); text := Summary(m); }; }
                or { await mail # <<>>; with (m = Head(mail)) { mail := Tail(mail); text := Summary(m); last := m; }; }
                or { await key \in DOMAIN table; with (m = [type |-> "a", text |-> table[key]]) { table[key] := FromInt(n); last := m; }; }
                or { with (m = nest, lost = table[key]) { nest.queues[1] := <<n>>; older := m.queues[1]; if (key \in DOMAIN table) { text := lost; }; }; }
                or { many := many \cup {Keys + k}; } or { many := {x \in many : x # k}; }
                or { fewer := Opaque(many, 1, LAMBDA S : ({n} \cup S) \ {k}); }
                or { await fewer # {}; many := fewer; text := FromInt(CHOOSE x \in many : x > 1 \/ x = 1); }
                or { fewer := {x \in many : x > n /\ x <= n + 3} \cup ({k} \cap many); }
                or { await long # <<>>; long := SubSeq(long, 1, Len(long) - 1) \o <<k, n>>; }
                or { await Len(long) > 1; long := Append(Tail(long), Head(long)); }
                or { await Len(long) > 1; older := Opaque(long, 1, LAMBDA s : [Tail(s) EXCEPT ![k] = n] \o <<Len(s)>>); }
                or { await Len(long) > 2; long := Opaque(long, 1, LAMBDA s : Append(SubSeq(s, 1, Len(s) - 2), k)); }
                or { sparse := Opaque(sparse, 1, LAMBDA f : Remove((n + 2 :> k) @@ f, k) @@ (k + 1 :> 0)); }
                or { sparse := [x \in DOMAIN sparse \cup {k} |-> IF x = k THEN n ELSE sparse[x]]; }
                or { sparse := [x \in {y \in DOMAIN sparse : y < Keys + (n % 3)} |-> sparse[x]]; }
                or { await key \in DOMAIN table; copy := Opaque(table, 1, LAMBDA f : [f EXCEPT ![key] = "y"]); }
                or { await LogLast(tape) > LogBase(tape); Rewind(k); Rewind(n); Rewind(1); Rewind(2); Rewind(3); Rewind(4); }
                or { await LogLast(tape) > LogBase(tape); tape := LogConcat(tape, <<k, n>>); tape := LogDrop(tape, LogBase(tape) + 1); }
                or { reel := tape; } or { reel := LogAppend(reel, k); }
                or { await LogBase(tape) + k <= LogLast(tape); older := LogSlice(tape, LogBase(tape) + k, LogLast(tape)); array[1] := LogAt(tape, LogBase(tape) + k); }
                or { array[k] := n; }
                or { with (was = array) { array[k] := n; array[n] := was[k]; }; };
            };
        };
    }

    process (P \in {1}) == instance Editor();
}
*)
====
