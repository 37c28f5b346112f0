-------------------------------- MODULE Eras --------------------------------
(* Runs of trust from several folders, any of which may be cut short. Eras   *)
(* are named 1, 2, ... in the order in which they begin, which no node or    *)
(* tool can see. Terms compare by an era's run, and within a run by chance.  *)
(* A node's log is the era of its last entry. All begin in era 1, and one    *)
(* that has lost its disk is in none, which is 0.                            *)
EXTENDS Integers, FiniteSets, Sequences

CONSTANTS Nodes, Folders, Runs, Losses
CONSTANT Plant    \* a mistake to make, or "none"

Node == 1..Nodes
Majorities == {nodes \in SUBSET Node : Cardinality(nodes) = Nodes \div 2 + 1}

(*
--algorithm Eras {
    variables
        eras = <<[run |-> 1, parent |-> 0]>>,
        term = [n \in Node |-> 1],
        log = [n \in Node |-> 1],
        lineage = [f \in 1..Folders |-> IF f = 1 THEN {1} ELSE {}],
        unfinished = [f \in 1..Folders |-> FALSE],
        losses = 0;

    define {
        Run(e) == IF e = 0 THEN 0 ELSE eras[e].run
        Top(some) == CHOOSE a \in some \cup {0} : \A b \in some : Run(b) <= Run(a)
        In(nodes) == {term[n] : n \in nodes}
        IsKnown(f, a, b) ==
            IF Plant = "OnlyNamesLinkEras" THEN FALSE
            ELSE IF Plant = "AKnownEraFollowsAnyOther" THEN b \in lineage[f]
            ELSE {a, b} \subseteq lineage[f]
        IsOneHistory(f, seen) ==
            \A a, b \in seen : a # b =>
                /\ Run(a) # Run(b)
                /\ (Run(a) < Run(b) /\ ~\E c \in seen : Run(a) < Run(c) /\ Run(c) < Run(b)) => eras[b].parent = a \/ IsKnown(f, a, b)
        \* A run takes an election in an era for a sign that the group has gone on to it.
        Resumes(f, named) ==
            /\ unfinished[f] /\ Plant # "AnUnfinishedEraIsAParent"
            /\ In(named) \ {0} \subseteq lineage[f]
            /\ \A n \in named : log[n] # 0 => eras[log[n]].parent # eras[Top(lineage[f])].parent

        \* An election compares the logs of the nodes in one era.
        TheHigherLogIsTheLater == \A m, n \in Node : (term[m] = term[n] /\ log[m] > log[n]) => Run(log[m]) > Run(log[n])
        \* The next two are for a single folder.
        NoRunIsRefused == \A nodes \in Majorities : IsOneHistory(1, In(nodes) \ {0})
        \* While no run has finished or found a log beyond era 1, the nodes that were away can follow the last.
        UnfinishedRunsLeaveNoNodeBehind ==
            (Len(eras) > 1 /\ \A e \in 2..Len(eras) : eras[e].isEarly /\ (e = Len(eras) \/ ~eras[e].finished)) => eras[Len(eras)].parent = 1
    }

    process (Operator = "operator") {
    trust:
        while (Len(eras) <= Runs) {
            with (f \in 1..Folders, named \in Majorities, ordered \in SUBSET named, seen = In(named) \ {0}, new = Len(eras) + 1) {
                await IsOneHistory(f, seen);
                eras := Append(eras, [
                    run |-> Run(Top(seen \cup lineage[f])) + 1,
                    parent |-> IF Resumes(f, named) THEN eras[Top(lineage[f])].parent
                               ELSE Top(IF seen = {} THEN lineage[f] ELSE seen),
                    isEarly |-> Folders = 1 /\ \A n \in named : log[n] <= 1,
                    finished |-> Folders = 1 /\ ordered = named]);
                lineage[f] := (IF seen \subseteq lineage[f] \/ Plant = "ALineageIsNeverDropped" THEN lineage[f] ELSE {}) \cup seen \cup {new};
                unfinished[f] := ordered # named;
                term := [n \in Node |-> IF n \in ordered THEN new ELSE term[n]];
            };
        };
    }

    process (Group = "group") {
    serve:
        while (TRUE) {
            either with (n \in Node, m \in Node) {
                await term[m] # 0 /\ term[n] \in {0, eras[term[m]].parent};
                term[n] := term[m];
            } or with (voters \in Majorities, n \in voters) {
                await In(voters) = {term[n]};
                log[n] := term[n];
            } or with (n \in Node) {
                await losses < Losses;
                losses := losses + 1;
                term[n] := 0;
                log[n] := 0;
            };
        };
    }
}
*)
=============================================================================
