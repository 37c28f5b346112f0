------------------------------- MODULE Trust --------------------------------
(* Opening a group that cannot gather its nodes. A log is a number: one that *)
(* wins an election against another has all its acknowledged writes. 0 is a  *)
(* disk that has never had a leader. A sure majority elects a node whose log *)
(* is as high as each of theirs, and the leader overwrites all the others.   *)
(* A node that gives the tool no answer may come back, sure, at any time.    *)
(* It is unsure once it is in the era of a run that gave it no order.        *)
(* A run may be cut short. The next must keep what that one was to keep.     *)
EXTENDS Integers, FiniteSets

CONSTANTS Nodes, Runs
CONSTANT Plant    \* a mistake to make, or "none"

Node == 1..Nodes
Majority == Nodes \div 2 + 1

(*
--algorithm Trust {
    variables
        \* The nodes are alike, so their logs are in order.
        log \in {f \in [Node -> 0..2] : \A n \in 2..Nodes : f[n - 1] <= f[n]},
        present \in SUBSET Node,
        sure \in {nodes \in SUBSET Node : Cardinality(nodes) < Majority},
        orders = {},     \* yet to be given
        era = [n \in Node |-> 0],
        promised = {},   \* named, or found sure, in a run that was not refused
        onceSure = {},   \* found sure by runs that have not finished
        leader = 0, runs = 0;

    define {
        Room == Majority - (IF Plant = "SureNodesAreNotCounted" THEN 0 ELSE Cardinality(sure \cap present))
        Choices(named) ==
            IF Plant = "EveryNamedNodeIsTrusted" THEN {named}
            ELSE IF Cardinality(named) <= Room THEN {named}
            ELSE {chosen \in SUBSET named :
                    /\ Room > 0 /\ Cardinality(chosen) = Room
                    /\ Plant = "AnyNodeMayBeLeftOut" \/ \A n \in named \ chosen : log[n] = 0}

        NamedWritesAreKept == leader # 0 => \A n \in promised : log[n] <= log[leader]
    }

    process (Operator = "operator") {
    run:
        while (leader = 0) {
            either with (named \in SUBSET (present \ sure) \ {{}}, chosen \in Choices(named)) {
                await runs < Runs;
                await onceSure \subseteq sure \cup named \/ Plant = "AnUnfinishedRunIsForgotten";
                \* The operator names the same nodes again, and maybe more.
                await orders # {} => promised \ onceSure \subseteq sure \cup named;
                runs := runs + 1;
                orders := chosen \cup (sure \cap present);
                onceSure := onceSure \cup (sure \cap present);
                promised := promised \cup named \cup onceSure;
            } or with (n \in orders) {
                sure := sure \cup {n};
                era[n] := runs;
                orders := orders \ {n};
                if (orders = {}) { onceSure := {}; };
            };
        };
    }

    process (Group = "group") {
    elect:
        while (leader = 0) {
            either with (n \in Node, e \in 0..runs) {
                await Cardinality({v \in sure : era[v] = e /\ log[v] <= log[n]}) >= Majority;
                leader := n;
            } or with (n \in sure, m \in Node) {
                await era[n] < era[m];
                era[n] := era[m];
                if (Plant # "AReturningNodeStaysSure") { sure := sure \ {n}; };
            };
        };
    }
}
*)
=============================================================================
