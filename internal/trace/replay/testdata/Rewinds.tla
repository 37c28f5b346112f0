---- MODULE Rewinds ----
(* A long log whose end is cut off and written again, time after time. *)
EXTENDS Integers, Sequences, Instep
CONSTANT Entries
(*
--mpcal Rewinds {
    archetype Writer()
    variables log = LogConcat(NewLog(0), [i \in 1..Entries |-> i]), sum = 0;
    {
    run:
        while (TRUE) {
            log := LogTruncate(log, LogLast(log) - 1);
            log := LogAppend(log, sum);
            sum := (sum + LogAt(log, LogLast(log) - 1) + Len(LogSlice(log, LogLast(log) - 2, LogLast(log)))) % 1000;
        };
    }

    process (P \in {1}) == instance Writer();
}
*)
====
