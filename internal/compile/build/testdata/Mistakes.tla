---- MODULE Mistakes ----
(* Each line that ends in ERROR must get an error that contains the text. *)
EXTENDS Integers, Sequences, TLC, Instep
CONSTANT Limit \* ERROR the constant Limit has no value
(* --mpcal Mistakes {
    mapping macro Flaky {
        read { either { yield 0; } or { yield 1; } }
        write { yield $value; }
    }
    archetype A(ref net[_], ref early[_], ref port[_], ref history, ref flaky)
    variables
        \* @type: Seq(Int);
        numbers = <<>>,
        ids = {1},
        x = 0;
    {
    l:  x := Limit;
        numbers := "many"; \* ERROR numbers has the @type Seq(Int), but here it gets Str
        x := Len(history); \* ERROR history is a ghost
        x := early[self]; \* ERROR can only be written
        port[self] := [conn |-> 1, seq |-> 1, body |-> "yes"]; \* ERROR but here it gets {body: Str
        with (r = port[self]) { port[self] := [r EXCEPT !.body = r.body > 0]; };
        x := CHOOSE n : n > 0; \* ERROR ranges over no set
        x := TLCGet(1); \* ERROR only for the model checker
        x := flaky;
        ids := ids \ Nat; \* ERROR cannot be an infinite set
    }
    variables
        links = Links({1}),
        \* @type: Int -> Bool;
        clients = Ports({1}),
        history = <<>>, \* @ghost
        coin = 0;
    process (P = 1) == instance A(ref links[_], ref links[_], ref clients[_], ref history, ref coin)
        mapping @1[_] via Link
        mapping @2[_] via EarlyLink
        mapping @3[_] via Port
        mapping @5 via Flaky; \* ERROR the macro Flaky makes a choice
} *)
====
