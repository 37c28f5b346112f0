------------------------------- MODULE Tours --------------------------------
(* Only for the model: the plots that take `instep split` through the rest   *)
(* of the code. A tour leads a group through one feature. A node may crash   *)
(* on the way, and the tour then ends: a majority with that node elects a    *)
(* leader, and a client looks at what is left.                               *)
EXTENDS Plots, Group

(* A stop is a scene with more to say. These are its defaults. *)
TourStop(fields) == fields @@ [
    apart |-> IF Replicas <= 2 THEN {} ELSE {Replicas},
    asked |-> 0,                       \* whichever node serves
    exposed |-> {1, 2},                \* the nodes that may crash,
    after |-> << <<>>, <<"read">> >>,  \* and what the clients then ask
    missing |-> {},                    \* the nodes whose waiting messages are then lost
    pipeline |-> 1, hangUps |-> FALSE, sweeps |-> 0, orders |-> <<>>,
    suspects |-> {}, spares |-> {},
    patience |-> 0, pressures |-> 0, shortages |-> 0, rests |-> 0, overlaps |-> 0, reminders |-> 0, wearies |-> 0, repolls |-> 0, stales |-> 0,
    times |-> Zeros]                   \* what the wall clocks say
    @@ Interlude({}, {}, 0)

Safely(stop) == [stop EXCEPT !.exposed = {}]
Exposing(n, stop) == [stop EXCEPT !.exposed = {n}]
Parted(nodes, stop) == [stop EXCEPT !.apart = nodes]
Patiently(stop) == [stop EXCEPT !.patience = Unlimited]
Pressed(stop) == [stop EXCEPT !.pressures = 1]
Retrying(stop) == [stop EXCEPT !.after = << <<"read", "retry">>, <<>> >>]
Clocked(times, stops) == [i \in DOMAIN stops |-> [stops[i] EXCEPT !.times = times]]
At(time, stops) == Clocked([n \in Node |-> time], stops)

Pausing == TourStop(<<>>)
Electing(n) == Safely(TourStop([runs |-> {n}, elections |-> 1]))
OneBeat == TourStop([beats |-> 1])
AskingBoth(first, second) == TourStop([asks |-> <<first, second>>])
Asking(kinds) == AskingBoth(kinds, <<>>)
Piping(kinds) == [pipeline |-> Len(kinds)] @@ Asking(kinds)
OrderTo(node, op, n) == [to |-> node, body |-> [op |-> op, n |-> n, lineage |-> <<>>]]
Ordering(orders) == TourStop([orders |-> orders])

(* The stops before a tour's last ones only set it up. *)
Prepared(first, last) == <<Safely(Pausing)>> \o [i \in DOMAIN first |-> Safely(first[i])] \o last
Tour(first, last) == Prepared(<<Electing(1)>> \o first, last)
TourOfAll(first, last) == Prepared(<<Parted({}, Electing(1))>> \o first, last)

TourEnding(stop, crashed) ==
    LET gone == IF Replicas <= 2 THEN {} ELSE {IF crashed = 1 THEN 2 ELSE 1}
    IN [apart |-> gone, runs |-> Node \ gone, asks |-> stop.after, deaf |-> stop.missing] @@ Electing(crashed)

(********************************** One node *********************************)

CommandTours == {Tour(<<Asking(<<"begin">>)>>, <<Asking(<<kind>>)>>) : kind \in {"any", "stray"}}

IdTours == {
    Tour(<<>>, <<Retrying(Asking(<<"set once", "reuse", "once", "once", "once">>))>>),
    Tour(<<Asking(<<"once", "once">>)>>, <<Retrying(Pressed(OneBeat))>>),
    Tour(<<Asking(<<"once">>)>>, <<Retrying(Pressed(Asking(<<"retry", "once">>)))>>),
    Tour(<<Asking(<<"once", "once", "once">>)>>, <<Asking(<<"incr", "late stray">>)>>),
    Tour(<<>>, <<Piping(<<"incr", "stray pay">>)>>),
    Tour(<<>>, <<[after |-> << <<"read">>, <<>> >>] @@ AskingBoth(<<"pay">>, <<"stray pay">>)>>)}

RestoreTours == {Tour(<<>>, <<Asking(kinds)>>) : kinds \in {
    <<"claim", "restore", "restore">>,
    <<"claim", "set", "set once", "state", "hold", "page", "finish", "late once", "page">>,
    <<"set", "late once", "claim">>, <<"link", "claim">>,
    <<"claim", "row load", "finish", "follow">>,
    <<"claim", "large load", "large load", "stray pay", "finish", "stray pay", "late stray">>,
    <<"pay", "del", "claim", "finish", "next stray">>}}

BackupTours == {
    Tour(<<Asking(<<"fill">>)>>, <<[sweeps |-> 1] @@ Asking(<<"each op">>)>>),
    Tour(<<Asking(<<"fill">>)>>, <<[sweeps |-> 1] @@ Asking(<<"set", "set">>)>>),
    Tour(<<Asking(<<"fill", "link">>)>>, <<[sweeps |-> 1] @@ Asking(<<"follow", "link">>)>>),
    Tour(<<>>, <<Asking(<<"release">>), Piping(<<"hold", "hold", "get">>)>>),
    Tour(<<>>, <<[pipeline |-> 2] @@ AskingBoth(<<"hold", "page">>, <<"release">>)>>),
    Tour(<<>>, <<[hangUps |-> TRUE] @@ Asking(<<"page">>)>>),
    Tour(<<>>, <<Piping(<<"hold", "release", "release">>)>>),
    Tour(<<>>, <<Piping(<<"hold", "large", "set">>)>>),
    Tour(<<Piping(<<"hold", "large", "large", "set">>)>>, <<>>)}

PipelineTours == {Tour(<<>>, stops) : stops \in {
    <<Piping(<<"set", "set", "incr">>)>>,
    <<Piping(<<"incr", "get", "incr">>)>>,
    <<Piping(<<"link", "follow">>)>>,
    <<Piping(<<"large", "incr", "incr">>)>>,
    <<Piping(<<"large", "get">>), Piping(<<"incr", "get">>)>>,
    <<Patiently([hangUps |-> TRUE] @@ Asking(<<"get">>))>>,
    <<Patiently(Piping(<<"get", "incr", "get">>))>>,
    <<Patiently(Piping(<<"large", "incr">>))>>,
    <<Safely(OneBeat), Patiently(OneBeat)>>,
    <<Pressed(Piping(<<"get", "incr">>))>>,
    <<Pressed(Patiently(Piping(<<"del", "incr", "del">>)))>>}}

Limiting(level) == Ordering(<<OrderTo(1, "limit", level)>>)
LevelTours == {
    Tour(<<>>, <<Asking(<<"del once">>), Limiting(0), Asking(<<"del", "retry", "unknown">>), Limiting(1), Asking(<<"del">>)>>),
    Tour(<<>>, <<[asks |-> << <<"large">>, <<>> >>] @@ Limiting(0)>>),
    Tour(<<Asking(<<"once", "once">>), Pressed(OneBeat)>>, <<Patiently(Limiting(0))>>),
    Tour(<<>>, <<Limiting(0), Piping(<<"get", "incr">>)>>)}

(* A lock that waits for another group is never freed. *)
Wearying(stop) == [stop EXCEPT !.wearies = 2]
Stuck == Wearying(Asking(<<"lock far">>))

Reminding(n, stop) == [stop EXCEPT !.reminders = n]
MailTours == {Tour(stops, <<>>) : stops \in {
    <<Reminding(1, Asking(<<"tell", "tell">>))>>,
    <<Reminding(2, Asking(<<"tell far", "tell far">>)), Asking(<<"routes", "state", "forge">>)>>,
    <<Asking(<<"tell", "tell", "tell">>)>>, <<Asking(<<"long tell">>)>>,
    <<[shortages |-> 1] @@ Asking(<<"tell">>)>>,
    <<[shortages |-> 1] @@ Wearying(Asking(<<"lock by b">>)), Reminding(2, Pausing)>>, <<Stuck, Asking(<<"lock b by k">>)>>,
    <<Asking(<<"tell far">>), OneBeat, Reminding(1, Patiently(OneBeat))>>,
    <<Asking(<<"offer">>)>> \o At(3, <<Asking(<<"offer">>)>>),
    <<Asking(<<"tell">>), Limiting(3), Limiting(0)>>, <<Pressed(Asking(<<"tell">>))>>,
    <<Limiting(3), Asking(<<"claim", "timed mail load", "finish", "once", "once">>), Limiting(4)>>,
    <<Limiting(3), Asking(<<"once", "once">>), Limiting(4)>>,
    <<Asking(<<"claim", "mail load", "mail load", "finish">>)>>}}
    \cup {Tour(<<>>, <<Reminding(3, Asking(<<"tell">>))>>)}

CutTours == {Tour(stops, <<>>) : stops \in {
    <<Asking(<<"fill", "cut", "release", "cut page", "page">>)>>,
    <<[hangUps |-> TRUE] @@ Asking(<<"cut", "cut page">>)>>,
    <<Asking(<<"cut", "release">>), OneBeat, Patiently(OneBeat)>>,
    <<Patiently(Piping(<<"cut", "cut">>))>>,
    <<Piping(<<"tell far", "cut", "set">>)>>,
    <<Asking(<<"cut", "release">>), OneBeat, [asked |-> 1] @@ Patiently(Asking(<<"cut page", "get">>))>>,
    <<[asks |-> << <<"cut">>, <<>> >>] @@ Limiting(0)>>}}
    \cup {Tour(<<>>, <<Asking(<<"cut", "release", "set", "cut page">>)>>)}

LoneTours == IdTours \cup RestoreTours \cup BackupTours \cup PipelineTours \cup LevelTours

(******************************* Several nodes *******************************)

(* The followers suspect their leader, with logs that differ in their terms, in their lengths or not at all. *)
Suspecting == Unheard({3}, TourStop([apart |-> {1}, suspects |-> {1}, runs |-> {2, 3}, exposed |-> {2}]))
FailoverTours == {TourOfAll(first, <<Suspecting>>) : first \in {
    <<>>,
    <<TourStop([elections |-> 1]), Electing(1)>>,
    <<Asking(<<"incr">>)>>,
    <<Ordering(<<OrderTo(3, "drain", 0)>>)>>}}

(* Node 1 owes a reply when it is deposed. *)
Indebted == <<[apart |-> {1}, asked |-> 1] @@ Asking(<<"incr">>), Parted({1}, Electing(2))>>
Returning == Unheard({1, 2}, OneBeat)
Hurried(stop) == [stop EXCEPT !.calm = FALSE]

(* Node 1 gets its successor's entry before that is committed. A bid arrives in a later term. *)
SuccessionTours == {
    Tour(<<Indebted[1], Hurried(Indebted[2])>>, <<Exposing(1, Patiently(Returning))>>),
    TourOfAll(<<TourStop([apart |-> {2}, suspects |-> {1}, runs |-> {2}]),
                [apart |-> {2}, runs |-> {2}] @@ Hurried(Ordering(<<OrderTo(1, "move", 3)>>)),
                TourStop([apart |-> {1}, runs |-> {2}])>>, <<>>)}

BeatOfAll == Parted({}, OneBeat)
Sparing == TourStop([spares |-> {3}])
Draining == Ordering(<<OrderTo(1, "drain", 0)>>)
LeaderTours == {
    Prepared(<<>>, <<TourStop([runs |-> {1}, elections |-> 2]), Safely(Asking(<<"incr">>))>>),
    TourOfAll(<<BeatOfAll, BeatOfAll, [rests |-> 1] @@ BeatOfAll>>, <<[suspects |-> {3}] @@ Asking(<<"incr">>)>>),
    TourOfAll(<<>>, <<[spares |-> {3}] @@ Asking(<<"incr">>), OneBeat>>),
    TourOfAll(<<Sparing, Asking(<<"large">>)>>, <<[orders |-> Draining.orders] @@ Asking(<<"incr">>)>>),
    Tour(<<Draining, OneBeat, Parted({1}, OneBeat)>>, <<Parted({1}, OneBeat)>>),
    Tour(<<OneBeat, OneBeat, Ordering(<<OrderTo(1, "move", 3), OrderTo(1, "move", 0), OrderTo(1, "sick", 2)>>)>>,
         <<Asking(<<"get">>), Ordering(<<OrderTo(1, "well", 2)>>)>>),
    Tour(<<TourStop([apart |-> {1}, suspects |-> {2}, elections |-> 1])>>, <<Patiently([asked |-> 1] @@ Asking(<<"get">>))>>),
    Prepared(<<Pressed(Pausing), Electing(1)>>, <<Asking(<<"incr">>)>>)}

ReadTours == {
    Tour(<<Asking(<<"get">>)>>, <<[suspects |-> {2}] @@ Asking(<<"get">>)>>),
    Tour(<<>>, <<[overlaps |-> 1, apart |-> {1}, asked |-> 1, exposed |-> {1}] @@ Piping(<<"get", "get">>)>>),
    Tour(<<Asking(<<"get">>), Patiently([apart |-> {1}, asked |-> 1, suspects |-> {2}] @@ Piping(<<"incr", "late stray">>))>>, <<>>),
    Tour(<<[pipeline |-> 2] @@ AskingBoth(<<"incr", "get">>, <<"get">>)>>, <<>>)}

GroupTours == FailoverTours \cup SuccessionTours \cup LeaderTours \cup ReadTours

(* In a group of two, every majority has the leader. So "outcome unknown" shows a write that only a crash can undo. *)
Alone(stop) == Parted({2}, stop)
Rested == <<OneBeat, OneBeat, [rests |-> 1] @@ OneBeat>>
Moving == OrderTo(1, "move", 2)
Resigning == TourStop([elections |-> 1])

(* Requests wait in the port while node 1 is elected, and so come as one batch. *)
Batching(stop) == [asked |-> 1, runs |-> {1}, elections |-> 1, exposed |-> {1}] @@ stop
GetAhead(first) == [pipeline |-> 2] @@ AskingBoth(<<first>>, <<"get", "incr">>)
BatchTours ==
    {Prepared(<<>>, <<Batching(Piping(<<"get", "get", "set">>))>>),
     Tour(<<Asking(<<"once", "once", "once">>), Resigning, Batching(Piping(<<"once", "incr">>))>>, <<>>),
     Tour(<<Asking(<<"large">>), Resigning, Batching(Piping(<<"get", "incr">>))>>, <<>>)}
    \cup {Prepared(<<Batching(stop)>>, <<>>) : stop \in {
        Piping(<<"get", "get", "get", "set">>), Piping(<<"set", "get", "incr">>), Piping(<<"hold", "get", "incr">>),
        GetAhead("incr"), GetAhead("large"), Piping(<<"get", "mset">>)}}

(* A SET with a run behind it, and each thing that ends or prevents one. *)
RunTours ==
    {Prepared(<<>>, <<Batching(Piping(<<"set", "get", "set">>))>>),
     Tour(<<Asking(<<"large">>), Resigning, Batching(Piping(<<"set", "get">>))>>, <<>>)}
    \cup {Prepared(<<Batching(stop)>>, <<>>) : stop \in {
        Piping(<<"set", "large", "get">>), Piping(<<"set", "set once">>), Piping(<<"claim", "set", "get">>),
        [pipeline |-> 3] @@ AskingBoth(<<"set", "get", "incr">>, <<"get">>), Patiently(Piping(<<"set", "get", "set">>))}}

PairTours == BatchTours \cup RunTours \cup {
    Tour(<<>>, <<[missing |-> {2}] @@ Alone(Patiently(Asking(<<"incr">>)))>>),
    Tour(<<>>, <<Asking(<<"two keys", "get">>)>>),
    Tour(<<Asking(<<"once", "once", "once">>), Pressed(Pausing), OneBeat>>, <<OneBeat>>),
    Tour(<<Alone(Asking(<<"incr">>)), [beats |-> 2] @@ Draining>>, <<>>),
    Tour(<<[orders |-> <<Moving>>] @@ Piping(<<"incr", "get">>)>>, <<>>),
    Tour(<<Resigning>>, <<Ordering(<<Moving>>)>>),
    Tour(<<[beats |-> 2] @@ Asking(<<"incr">>)>>, <<>>),
    Tour(<<Alone(Asking(<<"incr">>)), Alone(AskingBoth(<<>>, <<"incr">>)), Alone(OneBeat), OneBeat>>, <<>>),
    Tour(<<Pressed(Pausing), OneBeat, Alone(OneBeat), Alone(OneBeat)>>, <<>>),
    Tour(<<Alone(OneBeat), Alone(Draining)>>, <<Alone(OneBeat)>>),
    Tour(<<Asking(<<"once">>)>> \o Rested, <<Pressed(OneBeat)>>),
    Tour(Rested, <<Asking(<<"get">>)>>),
    Tour(Rested, <<Draining>>),
    Tour(Rested, <<Ordering(<<Moving, Moving>>)>>),
    Tour(<<>>, <<Ordering(<<OrderTo(2, "move", 1), OrderTo(1, "no such order", 2)>>)>>),
    Tour(<<Asking(<<"fill">>), [sweeps |-> 1] @@ Ordering(<<Moving>>)>>, <<>>),
    Tour(<<Asking(<<"fill">>), Ordering(<<OrderTo(1, "sick", 1)>>), [sweeps |-> 1] @@ Ordering(<<Moving>>)>>, <<>>)}

(* Sessions, on one node. *)
Opened == Asking(<<"session">>)
SessionTours ==
    {Tour(<<Opened, Resigning>>, <<Batching(Piping(kinds))>>) : kinds \in {
        <<"next set", "next set", "next set", "next incr">>, <<"next incr", "next set", "set", "next set">>,
        <<"next set", "get", "next set">>}}
    \cup {Tour(<<Opened>>, stops) : stops \in {
        <<Asking(<<"numbered", "numbered">>)>>,
        <<Safely(Asking(<<"next incr", "next incr", "next incr">>)), Asking(<<"next incr", "numbered">>)>>,
        <<Safely(Asking(<<"next incr", "next incr">>)), Asking(<<"settle", "session">>)>>,
        <<Safely(Asking(<<"new session">>)), Asking(<<"new session", "next set", "settle">>)>>,
        <<Safely(Asking(<<"next set", "next incr">>)), Asking(<<"numbered">>)>>,
        <<Safely(Asking(<<"next incr", "rival", "rival incr">>)), Asking(<<"rival incr", "rival incr">>)>>,
        <<Pressed(Asking(<<"next incr", "next far">>))>>,
        <<Limiting(3), Asking(<<"next far">>), Limiting(1), Asking(<<"next set", "session", "del">>)>>,
        <<Safely(Limiting(1)), Safely(Resigning), Batching(Piping(<<"get", "incr", "get", "next set">>))>>,
        <<Ordering(<<OrderTo(1, "trust", Tags * Tags * EraTerms)>>), Electing(1), Asking(<<"next set">>)>>}}

LockTours == {Tour(stops, <<>>) : stops \in {
    <<Resigning, Batching(Piping(<<"lock", "lock", "get", "set">>))>>,
    <<Stuck, Wearying(Piping(<<"get", "set once", "lock far", "add">>))>>,
    <<Stuck, Wearying(Asking(<<"link once">>))>>,
    <<Opened, Stuck, Wearying(Asking(<<"next set">>))>>,
    <<Wearying(Piping(<<"lock far", "lock b">>))>>,
    <<Stuck, Wearying(AskingBoth(<<"get">>, <<"lock far">>))>>,
    <<Stuck, Wearying(Asking(<<"lock far">>))>>,
    <<[pipeline |-> 2] @@ Wearying(AskingBoth(<<"lock far", "lock far">>, <<"get">>))>>,
    <<Stuck, [hangUps |-> TRUE] @@ AskingBoth(<<"get">>, <<"get">>)>>,
    <<Piping(<<"lock by b", "get b">>)>>, <<Piping(<<"lock by b", "lock b by k">>)>>,
    <<Asking(<<"poke", "lock once">>), Piping(<<"lock b by k", "poke">>)>>,
    <<Stuck, Patiently(Piping(<<"get", "get">>))>>,
    <<Stuck, Asking(<<"ticket">>), Resigning, Batching(Piping(<<"get b", "add", "add">>))>>}}
    \cup {Tour(<<>>, <<Piping(<<"lock", "get">>)>>)}

(* Deadlines are set at time 1, and have passed at time 3. *)
Afterwards(kinds, stops) == Tour(At(1, <<Asking(kinds)>>) \o At(3, stops), <<>>)
Rebatching(kinds) == <<Resigning, Batching(Piping(kinds))>>
DeadlineTours == {
    Tour(<<>>, At(1, <<Asking(<<"lease", "remind b">>)>>)),
    Tour(At(1, <<Asking(<<"lease">>)>>), At(3, <<Asking(<<"get">>)>>)),
    Tour(At(1, <<Asking(<<"remind">>)>>), At(3, <<Asking(<<"get">>)>>)),
    Tour(At(1, <<Piping(<<"lease", "get", "incr">>)>>), <<>>),
    Tour(At(1, <<Asking(<<"lease">>)>>) \o At(0, <<Asking(<<"get">>)>>), <<>>),
    Tour(At(1, <<Asking(<<"lease">>)>>) \o At(2, <<Asking(<<"time">>)>>) \o At(3, <<Asking(<<"get">>)>>), <<>>),
    Tour(At(1, <<Asking(<<"remind", "remind b">>)>>) \o At(2, <<Asking(<<"time">>)>>) \o At(3, <<Asking(<<"get">>)>>), <<>>),
    Tour(At(1, <<Asking(<<"remind">>)>>) \o At(2, <<Asking(<<"time">>)>>) \o At(3, <<Asking(<<"get">>)>>), <<>>),
    Tour(At(1, <<Piping(<<"hold", "remind", "remind b">>)>>) \o At(3, <<AskingBoth(<<>>, <<"get">>)>>), <<>>),
    Tour(At(3, <<[hangUps |-> TRUE] @@ Patiently(Piping(<<"time", "get">>))>>), <<>>),
    Tour(At(3, <<Asking(<<"claim", "deadline load", "late load", "state", "timed finish", "get">>)>>), <<>>),
    Tour(<<Asking(<<"claim", "distant load", "untimed finish">>)>> \o At(3, <<Asking(<<"get", "get">>)>>), <<>>),
    Afterwards(<<"lease", "lease", "set", "lease", "del">>, <<>>),
    Tour(At(3, <<Asking(<<"time", "timed claim", "timed mail load", "finish", "get">>)>>), <<>>),
    Tour(At(1, <<[stales |-> 1] @@ Asking(<<"time", "time">>)>>), <<>>),
    Tour(At(1, <<Asking(<<"remind">>)>>) \o At(5, <<Asking(<<"get", "time">>)>>), <<>>),
    Afterwards(<<"nag">>, <<Asking(<<"get">>)>>),
    Afterwards(<<"lease">>, <<Asking(<<"ticket">>)>>),
    Afterwards(<<"lease">>, <<Asking(<<"page">>)>>),
    Afterwards(<<"lease">>, <<Limiting(0), Asking(<<"time", "lease", "link", "get">>)>>),
    Afterwards(<<"lease b">>, <<Piping(<<"get", "read", "set", "get">>)>>),
    Afterwards(<<"lease b", "lease">>, Rebatching(<<"add", "get">>)),
    Afterwards(<<"lease b", "lease", "link b">>, <<Asking(<<"follow b">>)>>)}
    \cup {Afterwards(<<"lease b", "lease">>, <<Asking(<<kind>>)>>) : kind \in {"get", "read", "scan", "dbsize", "incr", "lease b"}}
    \cup {Afterwards(<<"lease b", "lease">>, <<Asking(<<"get", "get">>)>>)}

(* A machine's own ids and freeing commands, also while memory is full, and a count of expired and other strings. *)
RecallTours == {
    Tour(<<>>, <<Asking(<<"link once", "link once", "unlink">>)>>),
    Tour(<<>>, <<Pressed(Piping(<<"link once", "unlink", "incr">>))>>),
    Tour(<<Asking(<<"link once">>)>>, <<Pressed(Asking(<<"link once">>))>>)}
    \cup {Afterwards(<<"lease b", "lease">>, <<Asking(<<kind, "dbsize">>)>>) : kind \in {"lease", "lease b"}}

(* Clocks that disagree, an answer that is lost or late, a leader that fails, and a snapshot with deadlines. *)
Repolling(stop) == [stop EXCEPT !.repolls = 1]
ClockTours == {
    Tour(<<>>, At(1, <<[after |-> << <<>>, <<"ticket">> >>] @@ Asking(<<"time">>)>>)),
    Tour(<<Asking(<<"lease", "remind b">>)>> \o At(2, <<Asking(<<"time">>)>>), <<>>),
    Tour(Clocked(<<9, 3, 3>>, <<Repolling(Asking(<<"lease">>)), Piping(<<"get", "incr">>)>>), <<>>),
    Tour(Clocked(<<3, 9, 9>>, <<Parted({}, Asking(<<"time">>))>>), <<>>),
    Tour(Clocked(<<3, 9, 9>>, <<Asking(<<"time">>)>>) \o At(9, <<Repolling(Pausing)>>), <<>>),
    Tour(Clocked(<<9, 3, 3>>, <<Repolling(Asking(<<"tell">>))>>), <<>>),
    Tour(Clocked(<<9, 3, 3>>, <<Repolling(Asking(<<"time">>)), Parted({2}, Piping(<<"time", "ticket">>))>>), <<>>),
    Tour(<<Asking(<<"lease">>), OneBeat, Asking(<<"remind b">>), Begun, Asking(<<"lease", "remind b">>), Parted({2}, Pausing)>>, <<>>)}

(* A majority of more than two. *)
WideTours == {Tour(<<>>, <<Asking(<<"incr", "get">>)>>)}

(* The level rises while a follower lags, and that one does not know it. *)
OutdatedTours == {TourOfAll(<<Sparing>>, <<
    Exposing(3, BeatOfAll), Safely(BeatOfAll),
    Safely(Patiently([asked |-> 3] @@ Asking(<<"get">>))), Safely(Ordering(<<OrderTo(3, "drain", 0)>>))>>)}

(* Node 3 has missed entries that are gone. The snapshot meets writes, a lack of room, or the loss of its sender. *)
LeftBehind == <<Asking(<<"incr">>), OneBeat, Asking(<<"incr">>)>>
Reaching == Unheard({3}, Parted({2}, OneBeat))
Begun == Hurried(Reaching)
(* Node 1 falls behind once it is deposed. *)
GoingOn == <<Parted({1}, OneBeat), Parted({1}, AskingBoth(<<>>, <<"set", "set">>))>>
SnapshotTours == {
    Tour(LeftBehind \o <<Begun, Asking(<<"each op", "add">>)>>, <<Exposing(3, Parted({2}, Pausing))>>),
    Tour(LeftBehind \o <<Begun, Asking(<<"mset", "incr", "del", "text">>), Parted({2}, Pausing)>>, <<>>),
    Tour(LeftBehind \o <<Begun, Asking(<<"set", "incr", "del">>), Parted({2}, Pausing)>>, <<>>),
    Tour(LeftBehind \o <<Begun, Asking(<<"link", "follow", "link">>), Parted({2}, Pausing)>>, <<>>),
    Tour(LeftBehind \o <<Begun, Asking(<<"long">>), Parted({2}, Pausing)>>, <<>>),
    Tour(LeftBehind \o <<Begun, TourStop([apart |-> {1, 2}, suspects |-> {1}])>>, <<>>),
    Tour(LeftBehind, <<Exposing(3, [beats |-> 2, shortages |-> 1] @@ Reaching)>>),
    Tour(LeftBehind \o <<Begun>>, <<Exposing(3, [apart |-> {1}, beats |-> 1] @@ Electing(2))>>),
    Tour(Indebted \o GoingOn, <<Exposing(1, Returning)>>),
    Tour(Indebted \o <<Returning>> \o GoingOn, <<Exposing(1, Returning)>>),
    Tour(LeftBehind \o <<Begun, Asking(<<"large", "incr">>)>>, <<>>),
    Tour(<<TourStop([runs |-> {2}, elections |-> 1, beats |-> 1])>> \o LeftBehind
         \o <<Hurried(Parted({2}, OneBeat)), Parted({1}, Pausing)>>, <<>>),
    Tour(<<Opened>> \o LeftBehind \o <<Reaching>>, <<>>),
    TourOfAll(<<Ordering(<<Moving>>), OneBeat>>, <<>>),
    Tour(<<Pressed(Pausing)>>, <<Asking(<<"incr">>)>>)}

LockedSnapshotTours == {Tour(<<Wearying(Asking(<<"lock b">>))>> \o LeftBehind \o <<Reaching>>, <<>>)}

(* The order of a `trust` that gives this lineage. All runs draw the same tag, so only incarnations tell their eras apart. *)
TrustOrder(runs) == [op |-> "trust", n |-> (Len(runs) * Tags * Tags + 1) * EraTerms, lineage |-> runs]

(* That of release 0.4.0, which has a tag for the last two of those runs, and no lineage. *)
TaggedOrder(runs) ==
    LET Tag(i) == IF i = 0 THEN 0 ELSE 2 * ToInt(runs[i])
    IN [op |-> "trust", n |-> ((ToInt(runs[Len(runs)]) * Tags + Tag(Len(runs) - 1)) * Tags + Tag(Len(runs))) * EraTerms, lineage |-> <<>>]

(* Only node 1 has a disk at first. A blank node joins, a trust knows nothing of the last, or one gives up a write. *)
OrderingEach(nodes, order) == Ordering([k \in DOMAIN nodes |-> [to |-> nodes[k], body |-> order]])
Trusting(nodes, runs) == OrderingEach(nodes, TrustOrder(runs))
Forked(one, other) == <<OrderingEach(<<1>>, one), Parted({1}, OrderingEach(<<2, 3>>, other)),
                        Unheard({3}, Parted({1}, Electing(2))), Unheard({1}, OneBeat)>>
Founded == <<Trusting(<<1, 2>>, <<"1">>), Electing(1)>>
GivingUp(kinds) ==
    Prepared(Founded \o <<Asking(kinds), TourStop([apart |-> {1}, fails |-> {2}]), Parted({1}, Trusting(<<2, 3>>, <<"1", "2">>)),
                          Unheard({2, 3}, Parted({1}, Electing(2))), Parted({1}, Asking(<<"set">>))>>,
             <<Exposing(1, Returning)>>)
TrustTours == {
    Prepared(Founded, <<Exposing(3, Reaching), Safely(BeatOfAll), Safely(BeatOfAll), Asking(<<"incr">>)>>),
    Prepared(<<Trusting(<<1, 2>>, <<"1">>)>>, <<Exposing(3, Parted({}, Electing(1)))>>),
    Prepared(Founded \o <<Parted({2}, OneBeat), Ordering(<<OrderTo(1, "move", 3)>>)>>, <<>>),
    Prepared(Founded \o <<Unheard({3}, Parted({}, Asking(<<"get">>)))>>, <<>>),
    Prepared(<<OrderingEach(<<1, 2, 3>>, [op |-> "disks", n |-> 0, lineage |-> <<>>])>> \o Founded \o <<Reaching>>, <<>>),
    Prepared(<<Trusting(<<1, 3>>, <<"1">>), Parted({}, Electing(1))>>, <<>>),
    Prepared(<<Trusting(<<1, 2>>, <<"1", "2">>), Parted({}, Electing(1))>>, <<>>),
    Prepared(<<Trusting(<<2>>, <<"1">>), Electing(2), [runs |-> {2}] @@ Trusting(<<1, 2>>, <<"1">>), Electing(2)>>, <<>>),
    Prepared(Founded \o <<Parted({2}, OneBeat), Parted({2}, Draining), Parted({2}, OneBeat)>>, <<>>),
    Prepared(Founded \o <<Reaching, Resigning, Electing(1), Unheard({3}, BeatOfAll), BeatOfAll>>, <<>>),
    Prepared(Forked(TrustOrder(<<"1">>), TrustOrder(<<"2">>)) \o <<Trusting(<<1>>, <<"2">>), Trusting(<<1>>, <<"2", "3">>), Electing(1)>>, <<>>),
    Prepared(Forked(TrustOrder(<<"1">>), TaggedOrder(<<"2">>)), <<>>),
    Prepared(Forked(TaggedOrder(<<"1">>), TaggedOrder(<<"2">>)), <<>>),
    Prepared(Forked(TaggedOrder(<<"1">>), TaggedOrder(<<"1", "2">>)), <<>>),
    Prepared(<<OrderingEach(<<1, 2>>, TaggedOrder(<<"1">>)), Parted({}, Electing(1))>>, <<>>),
    Prepared(Founded \o <<Unheard({3}, BeatOfAll), BeatOfAll, TourStop([fails |-> {2}]), OneBeat, Asking(<<"incr">>), Parted({}, Pausing)>>, <<>>),
    Prepared(Founded, <<[asks |-> << <<"incr">>, <<>> >>] @@ Trusting(<<2>>, <<"1", "2">>)>>),
    GivingUp(<<"incr">>), GivingUp(<<"incr", "incr">>)}

(* While node 3 is silent, the group stays below FixLevel. It has been trusted or not, and the operator may want it there. *)
Poking == Asking(<<"poke">>)
FixTours == {Prepared(stops, <<>>) : stops \in {
    Founded \o <<Poking, Asking(<<"incr">>), Limiting(0), Poking>>,
    <<Trusting(<<1, 2>>, <<"1">>), Batching(Piping(<<"get", "poke">>))>>,
    <<Electing(1), Poking>>,
    Founded \o <<Reaching, BeatOfAll, BeatOfAll, Poking>>}}
    \cup {Tour(<<>>, <<Asking(<<"incr">>)>>)}
=============================================================================
