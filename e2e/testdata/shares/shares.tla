---- MODULE shares ----
(* Each worker counts in its own parts of three globals. Only the workers call Note. *)
EXTENDS Integers, Sequences
CONSTANT Bound \* only for a model
(* --algorithm shares {
    variables
        own = [p \in 1..3 |-> 0],
        both = [up |-> [p \in 1..2 |-> 0], down |-> [p \in 1..2 |-> 0]],
        crossed = [p \in 1..2 |-> 0];

    procedure Note() variables noted = 10 * self; {
        note: noted := noted + 1;
        back: return;
    }

    process (Worker \in 1..2) variables i = 0; {
        count: while (i < 1000) {
            i := i + 1;
            own[self] := i;
            both.up[self] := i || both.down[self] := -i;
            crossed[3 - self] := i * self;
        };
        last: call Note();
    }

    process (Idler = 3) variables k = 0; {
        idle: k := 1;
    }
} *)
====
