------------------------------ MODULE Replace -------------------------------
(* The replacement of machines in one group. A machine is <<seat,            *)
(* generation>>, and its file gives each seat's generation. Any machine that *)
(* has ever started may run at any time, and any may miss the news.          *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Seats, Runs, Relapses
CONSTANT Plant    \* a mistake to make, or "none"

Seat == 1..Seats
IsMajority(seats) == 2 * Cardinality(seats) > Seats
First == [s \in Seat |-> 1]

(*
--algorithm Replace {
    variables
        file = [m \in {<<s, 1>> : s \in Seat} |-> First],   \* of each machine that has started
        tool = First,
        fenced = {},     \* the machines that a run with exit code 0 has replaced
        relapsed = {},   \* back on a first day's disk, and yet to hear the news. All their links are new.
        unsure = {},
        runs = 0, relapses = 0;

    define {
        Started == DOMAIN file
        Takes(a, b) == b[2] >= file[a][b[1]]
        \* Files are compared only in a handshake, so an older link outlasts a difference.
        Linked(a, b) ==
            /\ a[1] # b[1] /\ Takes(a, b) /\ Takes(b, a)
            /\ {a, b} \cap relapsed = {} \/ file[a] = file[b] \/ Plant = "LinksIgnoreTheNews"
        Counted(leader) == {leader} \cup {m \in Started \ unsure : Linked(leader, m)}
        Leaders == {m \in Started \ unsure : IsMajority({f[1] : f \in Counted(m)})}

        \* A run moves each named seat, unless an earlier one has, and its machine is yet to start.
        Moved(named) == [s \in Seat |-> IF s \in named /\ <<s, tool[s]>> \in Started THEN tool[s] + 1 ELSE tool[s]]
        Staying(named) == {m \in Started : m[1] \notin named /\ m[2] = tool[m[1]]}
        Fences(named, silent) ==
            CASE Plant = "AMinorityMayBeSilent" -> ~IsMajority(named \cup silent)
              [] Plant = "AMajorityMayLeave" -> silent = {}
              [] OTHER -> silent = {} /\ ~IsMajority(named)

        FencedMachinesCountNowhere == \A m \in Leaders : Counted(m) \cap fenced = {}
        NoSeatCountsTwice ==
            LET counted == UNION {Counted(m) : m \in Leaders} IN \A a, b \in counted : a[1] = b[1] => a = b
    }

    process (Operator = "operator") {
    run:
        while (runs < Runs) {
            \* The seats are alike, so the first run names the first few.
            with (named \in IF runs = 0 THEN {1..k : k \in Seat} ELSE SUBSET Seat \ {{}},
                  heard \in SUBSET Staying(named),
                  next = Moved(named),
                  told = [m \in Started |-> IF m \in heard THEN next ELSE file[m]]) {
                if (Fences(named, (Seat \ named) \ {m[1] : m \in heard})) {
                    fenced := fenced \cup {m \in Started : m[1] \in named};
                    file := told @@ [m \in {<<s, next[s]>> : s \in named} |-> next];
                } else { file := told; };
                tool := next;
                relapsed := relapsed \ heard;
            };
            runs := runs + 1;
        };
    }

    process (World = "world") {
    act:
        while (TRUE) {
            either with (m \in {n \in Started \ fenced : n[2] = 1 /\ file[n] # First}) {
                await relapses < Relapses;
                relapses := relapses + 1;
                file[m] := First;
                relapsed := relapsed \cup {m};
                unsure := unsure \cup {m};
            } or with (m \in unsure) {
                await \E leader \in Leaders : Linked(leader, m);
                unsure := unsure \ {m};
            };
        };
    }
}
*)
=============================================================================
