---- MODULE notes ----
(* One node that keeps notes. It has records of its own, and gives a backup as one page. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep

Page(notes) ==
    LET keys == InOrder(DOMAIN notes)
    IN <<"0">> \o [i \in 1..2 * Len(keys) |-> IF i % 2 = 1 THEN keys[(i + 1) \div 2] ELSE notes[keys[i \div 2]]]

(* --mpcal notes {
    macro Say(r, words) { port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> words]; }

    archetype Keeper(ref other[_], ref port[_])
    variables
        notes = <<>>;  \* @durable
    { run: while (TRUE) {
        either { with (r = other[self]) { other[self] := r; }; }
        or { with (r = port[self]) {
            if (r.body.do = "note") { notes := (r.body.name :> r.body.text) @@ notes; Say(r, <<>>); }
            else if (r.body.do = "count") { Say(r, <<FromInt(Cardinality(DOMAIN notes)), "0", "", "serving">>); }
            else if (r.body.do = "all") { Say(r, Page(notes)); };
        }; };
    }; }

    variables
        \* @type: Int -> Int;
        echo = Ports({1}),
        \* @type: {do: Str, name: Bytes, text: Bytes} -> Seq(Bytes);
        writers = Ports({1});
    process (Server = 1) == instance Keeper(ref echo[_], ref writers[_]) mapping @1[_] via Port mapping @2[_] via Port;
} *)
====
