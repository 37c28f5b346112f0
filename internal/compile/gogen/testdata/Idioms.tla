---- MODULE Idioms ----
(* Ways to spell a small change to a large variable. Each has a label, which runs Rounds times when the timer has expired.
   Process 1 has Few entries in each variable, and process 2 has Many. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep
CONSTANTS Few, Many, Rounds

Put(f, k, v) == (k :> v) @@ f
Push(s, x) == Append(s, x)
Pop(s) == Tail(s)
Apply(f, k) ==
    CASE k % 3 = 0 -> [state |-> f, reply |-> f[k]]
      [] OTHER     -> LET g == Put(f, k, f[k] + 1) IN [state |-> g, reply |-> g[k]]
Transfer(f, a, b) == LET g == [f EXCEPT ![a] = @ - 1] IN [g EXCEPT ![b] = g[b] + 1]
RECURSIVE ApplyAll(_, _), PushAll(_, _), PutEach(_, _), Toggle(_, _), Overwrite(_, _)
ApplyAll(f, ks) == IF ks = <<>> THEN f ELSE ApplyAll(Apply(f, Head(ks)).state, Tail(ks))
PushAll(s, xs) == IF xs = <<>> THEN s ELSE PushAll(Push(Pop(s), Head(xs)), Tail(xs))

\* The compiler does not see through these three.
PutEach(f, ks) == IF ks = {} THEN f ELSE LET k == CHOOSE k \in ks : TRUE IN PutEach([f EXCEPT ![k] = f[k]], ks \ {k})
Toggle(S, n) == IF n = 0 THEN S ELSE LET T == Toggle(S, n - 1) IN IF n \in T THEN T \ {n} ELSE T \cup {n}
Overwrite(s, n) == IF n = 0 THEN s ELSE Append(SubSeq([Overwrite(s, n - 1) EXCEPT ![n] = n], 1, Len(s) - 1), n)

(* --mpcal Idioms {
    macro Round() { round := round + 1; k := ((k * 31 + 7) % 499) + (n \div 2); }
    macro Begin() { await tick; tick := TRUE; round := 0; }

    archetype Changer(ref tick)
    variables
        n = IF self = 1 THEN Few ELSE Many, round = 0, k = 1, reply = 0, laps = 0,
        t = [i \in 0..n |-> 0], set = 0..n, log = [i \in 1..n |-> i], queue = [i \in 1..n |-> i], array = [i \in 1..n |-> 0],
        texts = [key \in {FromInt(i) : i \in 0..n} |-> key], window = [i \in 0..n |-> 0],
        state = [count |-> 0, store |-> [table |-> [i \in 0..n |-> 0], log |-> [i \in 1..n |-> i]]],
        nest = 0 :> [i \in 1..n |-> i], sets = 0 :> 0..n;
    {
    lap:
        while (laps < 2) {
            laps := laps + 1;
        beforeDirect: Begin();
        direct: while (round < Rounds) { Round(); t[k] := t[k] + 1; };
        beforeExcept: Begin();
        except: while (round < Rounds) { Round(); t := [t EXCEPT ![k] = @ + 1]; };
        beforeHelper: Begin();
        helper: while (round < Rounds) { Round(); t := Put(t, k, t[k] + 1); };
        beforeConditional: Begin();
        conditional: while (round < Rounds) { Round(); t := IF k % 2 = 0 THEN Put(t, k, round) ELSE t; };
        beforeStateAndReply: Begin();
        stateAndReply: while (round < Rounds) { Round(); with (r = Apply(t, k)) { t := r.state; reply := r.reply; }; };
        beforeTransfer: Begin();
        transfer: while (round < Rounds) { Round(); t := Transfer(t, k, k - 1); };
        beforeRebuiltChanged: Begin();
        rebuiltChanged: while (round < Rounds) { Round(); array := [i \in 1..n |-> IF i = k THEN round ELSE array[i]]; };
        beforeRebuiltMore: Begin();
        rebuiltMore: while (round < Rounds) { Round(); t := [x \in DOMAIN t \cup {k} |-> IF x = k THEN round ELSE t[x]]; };
        beforeRebuiltLess: Begin();
        rebuiltLess: while (round < Rounds) { Round(); t := Put([x \in DOMAIN t \ {k} |-> t[x]], k, 0); };
        beforeSlidingWindow: Begin();
        slidingWindow: while (round < Rounds) { Round(); window := Put([x \in {y \in DOMAIN window : y > laps * Rounds + round - Rounds} |-> window[x]], n + laps * Rounds + round - Rounds, 0); };
        beforeFold: Begin();
        fold: while (round < Rounds) { Round(); t := ApplyAll(t, <<k, k - 1>>); };
        beforeFoldOfQueue: Begin();
        foldOfQueue: while (round < Rounds) { Round(); queue := PushAll(queue, <<k, k>>); };
        beforeTruncateAndExtend: Begin();
        truncateAndExtend: while (round < Rounds) { Round(); log := SubSeq(log, 1, Len(log) - 1) \o <<k>>; };
        beforeSets: Begin();
        sets: while (round < Rounds) { Round(); set := IF k \in set THEN {x \in set : x # k} ELSE set \cup {k}; };
        beforeNestedRecords: Begin();
        nestedRecords: while (round < Rounds) { Round(); state := [state EXCEPT !.count = @ + 1, !.store.table[k] = round, !.store.log = Push(Pop(@), k)]; };
        beforeRebuiltRecord: Begin();
        rebuiltRecord: while (round < Rounds) { Round(); state := [count |-> state.count + 1, store |-> [state.store EXCEPT !.table = Put(@, k, 1)]]; };
        beforeNestedSequence: Begin();
        nestedSequence: while (round < Rounds) { Round(); nest := [nest EXCEPT ![0][k] = round]; };
        beforeNestedSet: Begin();
        nestedSet: while (round < Rounds) { Round(); sets := Put(sets, 0, (sets[0] \ {k}) \cup {k - 1}); };
        beforeGuardAfterFunction: Begin();
        guardAfterFunction: while (round < Rounds) { Round(); t[k] := round; await t[k] >= 0; };
        beforeGuardAfterStrings: Begin();
        guardAfterStrings: while (round < Rounds) { Round(); texts := Put(texts, FromInt(k), "v"); await "0" \in DOMAIN texts; };
        beforeGuardAfterSequence: Begin();
        guardAfterSequence: while (round < Rounds) { Round(); log := SubSeq(log, 1, Len(log) - 1) \o <<k>>; await Len(log) > 0; };
        beforeRecentKeys: Begin();
        recentKeys: while (round < Rounds) { Round(); reply := Cardinality({x \in DOMAIN t : x > n - 3}); };
        beforeOpaqueFunction: Begin();
        opaqueFunction: while (round < Rounds) { Round(); t := PutEach(t, {k}); };
        beforeOpaqueStrings: Begin();
        opaqueStrings: while (round < Rounds) { Round(); texts := PutEach(texts, {FromInt(k)}); };
        beforeOpaqueSet: Begin();
        opaqueSet: while (round < Rounds) { Round(); set := Toggle(set, 1); };
        beforeOpaqueSequence: Begin();
        opaqueSequence: while (round < Rounds) { Round(); array := Overwrite(array, 1); };
        };
    }

    variables timer = Unlimited;
    process (Small = 1) == instance Changer(ref timer) mapping timer via Timer;
    process (Large = 2) == instance Changer(ref timer) mapping timer via Timer;
} *)
====
