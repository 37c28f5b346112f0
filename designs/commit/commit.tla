------------------------------- MODULE commit -------------------------------
(* Two-phase commit. The coordinator asks each store to prepare, and commits *)
(* if all agree. It aborts if one refuses, or if it tires of waiting.        *)
EXTENDS Naturals

CONSTANT Store
Boss == "coordinator"

(* --algorithm commit {
    variables
        network = {},
        state = [s \in Store |-> "working"];

    macro Receive(m, replies) { network := (network \ {m}) \cup replies; }

    macro Count() {
        with (m \in {m \in network : m.to = Boss}) {
            Receive(m, {});
            if (m.says = "yes") { prepared := prepared \cup {m.from}; } else { outcome := "aborted"; };
        };
    }

    macro Commit() { await prepared = Store; outcome := "committed"; }

    macro GiveUp() { outcome := "aborted"; }

    fair process (Coordinator = Boss)
    variables prepared = {}, outcome = "open";
    {
    ask:
        network := network \cup {[from |-> Boss, to |-> s, says |-> "prepare"] : s \in Store};
    decide:
        while (outcome = "open") {
            either { Count(); } or { Commit(); } or { GiveUp(); }
        };
    tell:
        network := network \cup {[from |-> Boss, to |-> s, says |-> outcome] : s \in Store};
    }

    fair process (Participant \in Store)
    variable willing \in BOOLEAN;
    {
    serve:
        while (state[self] \in {"working", "prepared"}) {
            with (m \in {m \in network : m.to = self}) {
                if (m.says = "prepare") {
                    state[self] := IF willing THEN "prepared" ELSE "aborted";
                    Receive(m, {[from |-> self, to |-> Boss, says |-> IF willing THEN "yes" ELSE "no"]});
                } else {
                    state[self] := m.says;
                    Receive(m, {});
                }
            }
        }
    }
} *)

Consistent == \A a, b \in Store : ~(state[a] = "committed" /\ state[b] = "aborted")
CommitIsUnanimous == outcome = "committed" => \A s \in Store : willing[s]
=============================================================================
