---- MODULE parcel ----
EXTENDS Integers, Sequences
CONSTANT Size
(* --algorithm parcel {
    variables box = <<>>;
    process (S = 1) { s: box := Append(box, [i \in 1..Size |-> 4000000000000000000]); }
    process (R = 2) variables got = 0; { r: await box # <<>>; got := Len(Head(box)); box := Tail(box); }
} *)
====
