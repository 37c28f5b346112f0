-------------------------------- MODULE cuts --------------------------------
(* One cut is in a branch, and one after the branches have joined.           *)
EXTENDS Integers, Instep

(*
--mpcal cuts {
    archetype Worker()
    variables x = 0, y = 0, z = 0;
    {
    work:
        while (TRUE) {
            await x = 0;
            with (n \in 1..2, tens = 10 * n) {
                x := n;
                if (n = 2) { Cut(); y := tens; } else { y := 10; };
                Cut();
                y := y + n;
                z := n;
            };
        };
    }

    process (P \in {1}) == instance Worker();
}
*)
=============================================================================
