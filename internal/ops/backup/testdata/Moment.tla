------------------------------- MODULE Moment -------------------------------
(* The tool's side of a backup, with groups that only keep the contract of   *)
(* `hold` and `release`. The store's Sweeps.tla checks that it keeps that.   *)
(* A group's state is the number of writes that it has applied.              *)
EXTENDS Naturals

CONSTANTS Groups, Writes, Attempts,
          WaitsForAll,  \* no release is sent until all holds have been answered
          HeedsFailure  \* a release that fails voids the attempt

VARIABLES state, history, holding, fixed, step, attempt, killed
vars == <<state, history, holding, fixed, step, attempt, killed>>

All(value) == [g \in Groups |-> value]
Init == /\ state = All(0) /\ history = {state} /\ holding = {} /\ fixed = All(0)
        /\ step = All("new") /\ attempt = 1 /\ killed = FALSE

Write(g) ==
    /\ g \notin holding /\ state[g] < Writes
    /\ state' = [state EXCEPT ![g] = @ + 1] /\ history' = history \cup {state'}
    /\ UNCHANGED <<holding, fixed, step, attempt, killed>>

(* The hold expires, or the group changes its leader. *)
Drop(g) == g \in holding /\ holding' = holding \ {g} /\ UNCHANGED <<state, history, fixed, step, attempt, killed>>

Hold(g) ==
    /\ ~killed /\ step[g] = "new" /\ g \notin holding
    /\ holding' = holding \cup {g} /\ fixed' = [fixed EXCEPT ![g] = state[g]] /\ step' = [step EXCEPT ![g] = "held"]
    /\ UNCHANGED <<state, history, attempt, killed>>

Release(g) ==
    /\ ~killed /\ step[g] = "held" /\ (WaitsForAll => \A other \in Groups : step[other] # "new")
    /\ step' = [step EXCEPT ![g] = IF g \in holding \/ ~HeedsFailure THEN "released" ELSE "void"]
    /\ holding' = holding \ {g}
    /\ UNCHANGED <<state, history, fixed, attempt, killed>>

(* The file then has what had happened before the attempt began, too. *)
Retry == /\ ~killed /\ attempt < Attempts /\ attempt' = attempt + 1 /\ step' = All("new") /\ history' = {state}
         /\ UNCHANGED <<state, holding, fixed, killed>>

Kill == killed' = TRUE /\ UNCHANGED <<state, history, holding, fixed, step, attempt>>

Next == Retry \/ Kill \/ \E g \in Groups : Write(g) \/ Drop(g) \/ Hold(g) \/ Release(g)
Spec == Init /\ [][Next]_vars /\ \A g \in Groups : WF_vars(Drop(g))

OneMoment == step = All("released") => fixed \in history
NobodyStaysBlocked == <>[](holding = {})
=============================================================================
