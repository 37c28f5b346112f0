------------------------------- MODULE Stream -------------------------------
(* The way from one host's steps to their verdict. Two checkers can follow   *)
(* the host. Each is a keeper, which copies the log in parts, and a worker,  *)
(* which judges the copy. Either checker may set to work at any time, since  *)
(* a timer decides a takeover.                                               *)
(*                                                                           *)
(* A path is a log from its beginning: the branch that wrote each event. It  *)
(* also names the place at its end. An event is <<branch, position>>. A      *)
(* folder has a path and bases, which are the positions of its checkpoints,  *)
(* and holds the events after the least of those.                            *)
EXTENDS Integers, Sequences, FiniteSets, TLC

CONSTANTS Steps, Checkpoints, Faults   \* how many of each may happen
CONSTANT Kinds    \* of faults
CONSTANT Beside   \* checker 1 is on the host's machine
CONSTANT Plant    \* a mistake to make, or "none"

Checker == {1, 2}
Other(k) == 3 - k

Min(S) == CHOOSE x \in S : \A y \in S : x <= y
Max(S) == CHOOSE x \in S : \A y \in S : x >= y
Last(s) == s[Len(s)]
Front(s, n) == SubSeq(s, 1, n)
Without(s, i) == Front(s, i - 1) \o SubSeq(s, i + 1, Len(s))

IsPrefix(p, q) == Len(p) <= Len(q) /\ Front(q, Len(p)) = p
Common(p, q) == Max({n \in 0..Min({Len(p), Len(q)}) : Front(p, n) = Front(q, n)})
Events(p) == {<<p[i], i>> : i \in 1..Len(p)}
\* A host's clock rises through all its branches.
Clock(e) == 100 * e[1] + e[2]
Time(p) == IF p = <<>> THEN 0 ELSE Clock(<<Last(p), Len(p)>>)

Start(folder) == Min(folder.bases)
Holds(folder, place) == IsPrefix(place, folder.path) /\ Start(folder) <= Len(place)
Stored(folder) == {e \in Events(folder.path) : e[2] > Start(folder)}

(* The one rule for deleting. A pin counts only as far as the folder's log   *)
(* goes its way. The base is the last checkpoint up to there, or the first.  *)
Base(folder, pin) ==
    LET position == IF Plant = "PinByPosition" THEN Len(pin) ELSE Common(pin, folder.path)
    IN Max({b \in folder.bases : b <= position} \cup {Start(folder)})
Trimmed(folder, pin) == [folder EXCEPT !.bases = {b \in @ : b >= Base(folder, pin)}]

(* A report's mark is the last event judged. It vouches for the events that  *)
(* led there: a read of what any other event sent is a gap.                  *)
FirstReport == [mark |-> <<1>>, vouched |-> Events(<<1>>), gap |-> FALSE]
Newer(r, s) == Time(r.mark) > Time(s.mark)

Stopped == [part |-> 0, at |-> 0]
NoDisk == [path |-> <<>>, bases |-> {}]

(*
--algorithm Stream {
    variables
        log = [path |-> <<1>>, bases |-> {1}], flushed = 1, branch = 1, running = TRUE,
        told = FirstReport,   \* the report on the host's machine, whose mark is the host's pin
        oldDisk = NoDisk,
        up = [k \in Checker |-> TRUE],
        \* "broken" is a stream that ended while it was live, for a reason that its keeper does not know.
        stream = [k \in Checker |-> "off"],
        \* A part's state is "open", "sealed" or "dropped". A worker sees a part once it is ranked.
        \* Its keeper has heard that the host was in a branch, though the part may not have come that far.
        parts = [k \in Checker |-> <<>>],
        cursor = [k \in Checker |-> Stopped],
        report = [k \in Checker |-> FirstReport],
        left = [steps |-> Steps, checkpoints |-> Checkpoints, faults |-> Faults, rests |-> 1],
        \* The rest are ghosts.
        judged = Events(<<1>>),
        lost = {}, lostFlushed = {}, rolledBack = {},   \* by the host: all, those flushed, those that an old disk took
        inFlight = {},    \* lost on their way to a live copy
        unseen = {},      \* lost while a keeper could not know that its copy lagged
        sawFork = {},     \* the checkers whose copies show that the host was rolled back
        deleted = {},     \* unjudged, with no gap recorded and no disk full
        endedEarly = FALSE,
        \* "ready" for a fault, "recovering" from one, or in a "storm": a fault came before the checkers were ready.
        weather = "ready";

    define {
        Final(k) == Len(parts[k])
        End(k) == Last(parts[k]).path
        Flowing(k) == stream[k] \in {"behind", "live"}
        Copied(k) == UNION {Stored(parts[k][i]) : i \in DOMAIN parts[k]}
        NotLive(k) == IF parts[k] = <<>> THEN <<>> ELSE [parts[k] EXCEPT ![Final(k)].wasLive = FALSE]
        Restarted(was, kept) == IF was = "broken" /\ kept # <<>> /\ Last(kept).wasLive THEN "broken" ELSE "off"
        Ranked(k, i) == i \in DOMAIN parts[k] /\ parts[k][i].ranked

        \* A part goes on only in the branch that it knows, since another keeper may have more of that one.
        GoesOn(k) == /\ parts[k] # <<>> /\ Holds(log, End(k))
                     /\ Last(parts[k]).heard = branch \/ Plant = "AsksOnlyAtForks"
        Ended(k) ==
            IF parts[k] = <<>> \/ (Plant = "OldDiskDiscardsCopy" /\ Common(End(k), log.path) \in 1..(Len(End(k)) - 1))
            THEN <<>>
            ELSE IF Common(End(k), log.path) > 0 /\ Len(End(k)) < Start(log)
            THEN [NotLive(k) EXCEPT ![Final(k)].state = "dropped"]
            ELSE [parts[k] EXCEPT ![Final(k)].state = "sealed"]
        NewPart == [path |-> Front(log.path, Max({Base(log, told.mark), 1})), bases |-> {Base(log, told.mark)},
                    state |-> "open", heard |-> branch, wasLive |-> FALSE, ranked |-> FALSE]

        \* The other keeper's parts that tell more of the branches that the host has left.
        Loans(k) ==
            LET own == {parts[k][i] : i \in DOMAIN parts[k]}
                Adds(p, q) == Time(p.path) > Time(q.path) \/ (p.wasLive /\ ~q.wasLive /\ Plant # "OwnCopyAloneWasLive")
                TellsMore(p) == \A q \in own : /\ q.heard = p.heard => Adds(p, q)
                                               /\ q.heard > p.heard => ~q.ranked
                found == SelectSeq(parts[Other(k)], LAMBDA p : p.heard < branch /\ TellsMore(p))
            IN IF up[Other(k)] THEN [i \in DOMAIN found |-> [found[i] EXCEPT !.state = "sealed"]] ELSE <<>>

        \* The newer reports that a checker can have for the asking.
        News(k) == {r \in (IF running /\ Plant # "PinOutrunsReport" THEN {told} ELSE {})
                          \cup (IF up[Other(k)] THEN {report[Other(k)]} ELSE {}) : Newer(r, report[k])}

        Reading(k) == parts[k][cursor[k].part]
        Here(k) == Front(Reading(k).path, cursor[k].at)
        \* The pin is where the worker would start again, and never beyond where it reads.
        Pin(k) == IF cursor[k] # Stopped /\ Time(Here(k)) < Time(report[k].mark) /\ Plant # "BaseUnderReader"
                  THEN Here(k) ELSE report[k].mark
        \* A copy is trimmed only by a report that another machine has, since this one's is not flushed.
        MayTrim(k) == \/ ~Newer(report[k], IF Beside /\ k = 1 THEN report[2] ELSE told)
                      \/ Plant = "CopyOutrunsReport"

        (* The next place does not follow from the mark, so something was lost. That is only an instant if a *)
        (* copy of the mark's branch was live and no keeper has heard of a branch between, or if the log     *)
        (* forked where a power cut can: each block says how far the log had been flushed.                   *)
        LostAnInstant(k, place) ==
            LET mark == report[k].mark
                all == {parts[k][i] : i \in DOMAIN parts[k]}
            IN \/ /\ \E p \in all : p.wasLive /\ p.heard = Last(mark)
                  /\ \A p \in all : p.heard <= Last(mark) \/ p.heard >= Last(place) \/ Plant = "BranchBetweenIsIgnored"
               \/ Common(mark, place) > 0 /\ (Events(mark) \ Events(place)) \cap lostFlushed = {}
               \/ Plant = "EveryLossIsAnInstant"
        \* The check has passed a part once that can say nothing more of a loss.
        Passed(k, p) ==
            LET mark == report[k].mark
            IN \/ p.heard < Last(mark)
               \/ Time(mark) > Time(p.path) /\ ((p.heard = Last(mark) /\ ~p.wasLive) \/ Plant = "PassedByItsEndAlone")

        \* A report has given its verdict on whatever was lost before its mark.
        Needed(r, events) == IF r.gap THEN {} ELSE {e \in events \ judged : e \notin lost \/ Clock(e) > Time(r.mark)}
        Settled(k) == /\ stream[k] = "live" /\ End(k) = log.path
                      /\ cursor[k].part = Final(k) /\ cursor[k].at = Len(log.path)
        \* A copy on another machine is live, and no copy that is not live has overtaken it.
        Guarded == \E k \in Checker :
            /\ stream[k] = "live" /\ Ranked(k, Final(k)) /\ (Beside => k = 2)
            /\ stream[Other(k)] = "live" \/ Copied(Other(k)) \cap Events(log.path) \subseteq Events(End(k))
    }

    macro Spend(what) {
        await left[what] > 0;
        left[what] := left[what] - 1;
    }

    macro Fault(kind) {
        await kind \in Kinds;
        Spend("faults");
        weather := IF weather = "ready" /\ Guarded /\ kind # "fullDisk" THEN "recovering" ELSE "storm";
    }

    \* The host stops, and its folder becomes another.
    macro HostFails(folder) {
        await running;
        with (gone = Events(log.path) \ Events(folder.path)) {
            lost := lost \cup gone;
            lostFlushed := lostFlushed \cup {e \in gone : e[2] <= flushed};
            inFlight := inFlight \cup {e \in gone : \E k \in Checker : stream[k] = "live" /\ e \notin Events(End(k))};
            unseen := unseen \cup {e \in gone : \E k \in Checker :
                                       stream[k] \in {"live", "broken"} /\ e \notin Events(End(k))};
        };
        log := folder;
        flushed := Len(folder.path);
        running := FALSE;
        either { skip; } or { told := FirstReport; };
    }

    macro StreamsBreak(off) {
        stream := [k \in Checker |-> IF k \in off THEN Restarted(stream[k], parts[k])
                                     ELSE IF stream[k] = "live" THEN "broken"
                                     ELSE IF stream[k] = "behind" THEN "off" ELSE stream[k]];
    }

    \* Neither an open part nor a report is flushed. The disk may be gone too.
    macro CheckerLosesPower(k) {
        await up[k];
        up[k] := FALSE;
        cursor[k] := Stopped;
        sawFork := sawFork \ {k};
        either { skip; } or { report[k] := FirstReport; };
        either {
            if (stream[k] # "broken" /\ Plant # "WasLiveSurvivesRestart") { parts[k] := NotLive(k); };
        } or {
            parts[k] := <<>>;
        } or {
            await parts[k] # <<>> /\ Len(End(k)) > Max(Last(parts[k]).bases \cup {1});
            parts[k] := [NotLive(k) EXCEPT ![Final(k)].path = Front(@, Len(@) - 1)];
        };
    }

    macro MachineFails() {
        if (Beside) { CheckerLosesPower(1); StreamsBreak({1}); } else { StreamsBreak({}); };
    }

    macro StopStream(k) {
        stream[k] := "off";
        parts[k] := NotLive(k);
    }

    process (Host = 0) {
    host: while (TRUE) {
            either {   \* A step. A live copy lags by at most one, which is on its way.
                await running /\ \A k \in Checker : stream[k] = "live" => End(k) = log.path;
                Spend("steps");
                log.path := Append(log.path, branch);
            } or {
                await running /\ flushed < Len(log.path);
                flushed := Len(log.path);
            } or {
                await running /\ flushed \notin log.bases;
                Spend("checkpoints");
                log.bases := log.bases \cup {flushed};
            } or {   \* It deletes by the pin. That takes longer than an event's way to a live copy.
                with (kept = Trimmed(log, told.mark)) {
                    await running /\ kept # log /\ \A k \in Checker : stream[k] = "live" => Holds(kept, End(k));
                    deleted := deleted \cup Needed(told, Stored(log) \ Stored(kept));
                    log := kept;
                };
            } or {   \* A boot that no witness vouches for begins a branch.
                await ~running;
                branch := branch + 1;
                log.path := Append(log.path, branch);
                flushed := Len(log.path);
                running := TRUE;
            };
        }
    }

    process (Keeper \in {11, 12}) {
    keep: while (TRUE) { with (k = self - 10) {
            await up[k];
            either {   \* Copier.Begin
                await running /\ ~Flowing(k);
                if (GoesOn(k)) {
                    parts[k] := [NotLive(k) EXCEPT ![Final(k)].heard = branch];
                } else {
                    \* The host begins a new part at its own pin, so the keeper needs the report that goes with it.
                    await ~Newer(told, report[k]) \/ Plant = "PinOutrunsReport";
                    if (Ended(k) = <<>>) {
                        deleted := deleted \cup Needed(report[k], Copied(k));
                        cursor[k] := Stopped;
                    };
                    parts[k] := Append(Ended(k), NewPart);
                };
                stream[k] := "behind";
            } or {   \* Copier.Receive
                await Flowing(k) /\ End(k) # log.path /\ Holds(log, End(k));
                parts[k][Final(k)].path := Front(log.path, Len(End(k)) + 1);
            } or {
                await Flowing(k) /\ ~Holds(log, End(k));
                StopStream(k);
            } or {
                await stream[k] = "behind" /\ End(k) = log.path;
                stream[k] := "live";
                parts[k][Final(k)].wasLive := TRUE;
            } or {   \* Copier.fetchCheckpoints
                await Flowing(k);
                with (b \in log.bases) {
                    await b > Max(Last(parts[k]).bases) /\ b <= Len(End(k));
                    parts[k][Final(k)].bases := Last(parts[k]).bases \cup {b};
                };
            } or {   \* Copier.settle
                await Flowing(k) /\ ~Ranked(k, Final(k)) /\ News(k) = {};
                if (~up[Other(k)]) { sawFork := sawFork \ {Other(k)}; };
                with (ended = Front(parts[k], Final(k) - 1), fresh = SelectSeq(ended, LAMBDA p : ~p.ranked) \o Loans(k),
                      all = SelectSeq(ended, LAMBDA p : p.ranked) \o SortSeq(fresh, LAMBDA p, q : p.heard < q.heard)
                            \o <<Last(parts[k])>>) {
                    parts[k] := [i \in DOMAIN all |-> [all[i] EXCEPT !.ranked = TRUE]];
                };
            } or {   \* Copier.trim, of a part that has ended
                with (i \in DOMAIN parts[k]) {
                    await MayTrim(k) /\ Ranked(k, i + 1) /\ cursor[k].part # i /\ Passed(k, parts[k][i]);
                    deleted := deleted \cup Needed(report[k], Stored(parts[k][i]));
                    if (cursor[k].part > i) { cursor[k].part := cursor[k].part - 1; };
                    parts[k] := Without(parts[k], i);
                };
            } or {   \* Copier.trimOpen
                await MayTrim(k) /\ parts[k] # <<>>;
                with (kept = Trimmed(Last(parts[k]), Pin(k))) {
                    await kept # Last(parts[k]);
                    deleted := deleted \cup Needed(report[k], Stored(Last(parts[k])) \ Stored(kept));
                    parts[k][Final(k)] := kept;
                };
            } or {   \* The standby rests once the first checker's copy is live.
                await k = 2 /\ ~Beside /\ Flowing(2) /\ stream[1] = "live" /\ Ranked(1, Final(1));
                Spend("rests");
                StopStream(k);
                cursor[k] := Stopped;
            };
        } }
    }

    process (Worker \in {21, 22}) {
    work: while (TRUE) { with (k = self - 20) {
            await up[k];
            either {   \* It goes on from another's report.
                with (r \in News(k)) { report[k] := r; };
                cursor[k] := Stopped;
            } or {   \* It enters the first part, or the next. What lies between the mark and the base is a hole.
                await IF cursor[k] = Stopped THEN News(k) = {} ELSE cursor[k].at = Len(Reading(k).path);
                await Ranked(k, cursor[k].part + 1);
                with (i = cursor[k].part + 1, base = Base(parts[k][i], report[k].mark),
                      place = Front(parts[k][i].path, base)) {
                    if (Time(place) > Time(report[k].mark)) {
                        await News(k) = {};
                        if (Plant = "TrimmedIsEnded" /\ i > 1) {
                            endedEarly := endedEarly \/ IsPrefix(report[k].mark, place);
                            report[k] := [report[k] EXCEPT !.mark = place, !.vouched = @ \cup Events(place)];
                        } else {
                            report[k] := [report[k] EXCEPT !.mark = place, !.gap = TRUE];
                        };
                    };
                    cursor[k] := [part |-> i, at |-> base];
                };
            } or {   \* It replays an event, silently unless that is later than the mark.
                await cursor[k] # Stopped /\ cursor[k].at < Len(Reading(k).path);
                with (place = Front(Reading(k).path, cursor[k].at + 1), r = report[k],
                      isGap = ~IsPrefix(r.mark, place) /\ ~LostAnInstant(k, place),
                      isPast = Plant = "SilentUpToNewestBranch" /\ cursor[k].part > 1 /\ Last(place) < branch) {
                    if (Time(place) > Time(r.mark) /\ ~isPast) {
                        await isGap => News(k) = {};
                        judged := judged \cup {<<Last(place), Len(place)>>};
                        report[k] := [mark |-> place, gap |-> r.gap \/ isGap,
                                      vouched |-> r.vouched \cup {e \in Events(place) : Clock(e) > Time(r.mark)}];
                    };
                };
                cursor[k].at := cursor[k].at + 1;
            } or {   \* Its report reaches the host's machine.
                await Flowing(k) /\ Newer(report[k], told);
                told := report[k];
            };
        } }
    }

    process (World = 1) {
    world: while (TRUE) {
            either {
                Fault("hostPower");
                HostFails([log EXCEPT !.path = Front(@, flushed)]);
                MachineFails();
            } or {
                Fault("lostDisk");
                HostFails([path |-> <<>>, bases |-> {0}]);
                MachineFails();
            } or {
                await "oldDisk" \in Kinds /\ oldDisk = NoDisk /\ running /\ left.faults > 0;
                oldDisk := [log EXCEPT !.path = Front(@, flushed)];
            } or {
                await oldDisk # NoDisk /\ rolledBack = {};
                Fault("oldDisk");
                rolledBack := (lost \cup Events(log.path)) \ Events(oldDisk.path);
                sawFork := {k \in Checker : Copied(k) \cap rolledBack \cap Events(Front(log.path, flushed)) # {}};
                HostFails(oldDisk);
                StreamsBreak({});
            } or {
                await running /\ Cardinality(log.bases) > 1;
                Fault("fullDisk");
                log.bases := {Max(log.bases)};
            } or {
                with (k \in IF Beside THEN {2} ELSE Checker) {
                    Fault("checkerPower");
                    CheckerLosesPower(k);
                    stream[k] := Restarted(stream[k], parts[k]);
                };
            } or {
                with (k \in Checker) { await ~up[k]; up[k] := TRUE; };
            } or {
                with (k \in Checker) { await cursor[k] # Stopped; Fault("workerRestart"); cursor[k] := Stopped; };
            } or {   \* A keeper's disk is full, or its worker far behind.
                with (k \in Checker) { await stream[k] = "live"; Fault("pause"); StopStream(k); };
            } or {
                with (k \in Checker) { await stream[k] = "live"; Fault("partition"); stream[k] := "broken"; };
            } or {
                await weather = "recovering" /\ left.faults > 0 /\ Guarded;
                await \E k \in Checker : Settled(k) /\ told = report[k];
                weather := "ready";
            } or {   \* Any other state with no step is a check that never ends.
                await \A k \in Checker : Settled(k);
            };
        }
    }
}
*)

NothingNeededIsDeleted == deleted = {}

WorkerKeepsItsPlace == \A k \in Checker : cursor[k] # Stopped => cursor[k].at >= Start(Reading(k))

OnlySealedEndsALog == /\ ~endedEarly
                      /\ \A k \in Checker : \A i \in 1..(cursor[k].part - 1) : parts[k][i].state # "open"

(* Any event may have been read by a node that survives. So a pass is wrong  *)
(* if it vouches for one that nobody judged.                                 *)
PassCoversWhatWasRead == \A k \in Checker : ~report[k].gap => report[k].vouched \subseteq judged

(* Two losses leave no trace. A keeper cannot tell a partition that ends in  *)
(* a lost disk from the lost disk alone. And an old disk looks like a power  *)
(* cut, unless a copy that can be reached has more than it.                  *)
Traceless(k) == unseen \cup (IF k \in sawFork THEN {} ELSE rolledBack)
PassCoversWhatWasFlushed ==
    \A k \in Checker : Settled(k) /\ ~report[k].gap =>
        ((Events(log.path) \cup lostFlushed) \ Traceless(k)) \subseteq judged

FaultsApartLeaveNoGap ==
    weather # "storm" => \A k \in Checker : /\ ~report[k].gap
                                            /\ Settled(k) => (lost \ inFlight) \subseteq report[k].vouched

\* A constraint, for a mistake that needs no standby.
OneChecker == parts[2] = <<>>
=============================================================================
