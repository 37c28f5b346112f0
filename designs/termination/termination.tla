----------------------------- MODULE termination -----------------------------
(* Termination detection with a token, after Safra. Workers hand each other  *)
(* jobs. A token goes round while they rest, and adds up the jobs sent less  *)
(* the jobs received. A round with the sum 0, in which nobody has received a *)
(* job since the token last came by, shows that all work is over.            *)
EXTENDS Integers, Bags

CONSTANTS N, Jobs   \* each worker hands out at most that many
Worker == 1..N

Token(sum, clean) == [kind |-> "token", sum |-> sum, clean |-> clean]
Job == [kind |-> "job"]
One(m) == SetToBag({m})

(* --algorithm termination {
    variables
        net = [w \in Worker |-> IF w = 1 THEN One(Token(0, FALSE)) ELSE EmptyBag],
        busy \in [Worker -> BOOLEAN],
        balance = [w \in Worker |-> 0],
        clean = [w \in Worker |-> TRUE],
        over = FALSE;

    define {
        Waiting(w, kind) == {m \in BagToSet(net[w]) : m.kind = kind}
    }

    macro HandOut() {
        await busy[self] /\ left > 0;
        with (w \in Worker \ {self}) { net[w] := @ (+) One(Job); };
        left := left - 1;
        balance[self] := @ + 1;
    }

    macro TakeJob() {
        with (m \in Waiting(self, "job")) { net[self] := @ (-) One(m); };
        busy[self] := TRUE;
        clean[self] := FALSE;
        balance[self] := @ - 1;
    }

    macro Rest() {
        await busy[self];
        busy[self] := FALSE;
    }

    macro PassToken() {
        await ~busy[self];
        with (t \in Waiting(self, "token"), sum = t.sum + balance[self], allClean = t.clean /\ clean[self]) {
            if (self = 1 /\ sum = 0 /\ allClean) {
                net[self] := @ (-) One(t);
                over := TRUE;
            } else {
                net := [net EXCEPT ![self] = @ (-) One(t),
                                   ![(self % N) + 1] = @ (+) One(IF self = 1 THEN Token(0, TRUE) ELSE Token(sum, allClean))];
            }
        };
        clean[self] := TRUE;
    }

    fair process (Work \in Worker)
    variable left = Jobs;
    {
    run:
        while (TRUE) {
            either { HandOut(); } or { TakeJob(); } or { Rest(); } or { PassToken(); }
        }
    }
} *)

Quiet == \A w \in Worker : ~busy[w] /\ Waiting(w, "job") = {}
NeverEarly == over => Quiet
Noticed == Quiet ~> over
=============================================================================
