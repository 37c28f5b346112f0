-------------------------------- MODULE alarm --------------------------------
(* A process of the model rings once a node has failed.                      *)
EXTENDS Integers, Instep

(*
--mpcal alarm {
    archetype Idler()
    variable started = FALSE;
    { start: started := TRUE; }

    variable rung = FALSE;

    process (Server \in {1}) == instance Idler();

    process (Alarm = 2) { ring: await FaultsSoFar > 0; rung := TRUE; }
}
*)
=============================================================================
