------------------------------ MODULE Upgrade -------------------------------
(* Commands that were added after a cluster was founded. A replica without   *)
(* one would apply it differently, so a group uses it only once every        *)
(* replica has said that it knows it.                                        *)
(*                                                                           *)
(* A group's level says which of NewCommands it uses. A join entry changes   *)
(* it, and a leader takes such a command only behind that entry. A replica   *)
(* that applies a level which it does not know stops. The entry that lowers  *)
(* the level also drops the log, so that an older design can read what is left. *)
EXTENDS Integers, Sequences, FiniteSets, TLC, Instep, Machine

(* A check overrides these: it takes an old command for a new one, and puts nodes back to the first version. *)
Gated == NewCommands
PutBack == {}

(* What the store itself has learnt since its fourth release counts for this many levels: to forget ids early, and to undo  *)
(* a write that strays from Written. So a level below it, whatever commands it has, is an older release's. instep.toml sets  *)
(* it, and so does forget.cfg; the other checks are spared the entry that raises the level.                                  *)
Edition == 0

(* TRUE in the model of an upgrade. *)
InMixedModel == FALSE

(* Sessions count for this many more. instep.toml sets it, and so do the checks that move the level across it. *)
(* Beside another version they must wait for their level in every check.                                      *)
SessionEdition == IF InMixedModel THEN 32 ELSE 0
SessionLevel == Edition + SessionEdition

(* What replicas compute otherwise than release 0.5.0 did counts for this many more. instep.toml sets it. *)
(* It must be more than the NewCommands of that release's design, whose levels would else reach FixLevel. *)
FixEdition == IF InMixedModel THEN 16 ELSE 0
FixLevel == SessionLevel + FixEdition
HasFixes(level) == level >= FixLevel

(* A node that was put back would install a snapshot without its sessions. It cannot read the second type, and stays behind. *)
PieceTypes == {"piece", "sessionPiece"}

CommandsAt(level) ==
    IF level >= FixLevel THEN level - FixLevel
    ELSE IF level >= SessionLevel THEN level - SessionLevel ELSE IF level >= Edition THEN level - Edition ELSE level

Level == FixLevel + Len(Gated)

(* Only for the model: the limits that an operator gives. None of them lies between the last edition's level and this one's. *)
LevelLimits == (0..SessionLevel + Len(Gated)) \cup {Level}

KnownTo(node) == IF node \in PutBack THEN 0 ELSE Level
IsDisabled(c, level) ==
    level < Level /\ \/ \E i \in CommandsAt(level) + 1..Len(Gated) : Gated[i] = c.op
                     \/ level < SessionLevel /\ (c.op \in TimedOps \/ c.op \in LaterOps)

Lacking(level) ==
    LET commands == IF InMixedModel THEN {} ELSE {Gated[i] : i \in CommandsAt(level) + 1..Len(Gated)}
    IN IF HasFixes(level) THEN commands ELSE commands \cup {"_fixes"}

(* The level that a leader wants behind its log: as high as all know, and no higher than the operator allows. *)
Wanted(logLevel, known, limit) ==
    LET levels == {known[p] : p \in DOMAIN known} \cup {limit}
        common == CHOOSE l \in levels : \A other \in levels : l <= other
    IN IF logLevel > limit THEN limit ELSE IF common > logLevel THEN common ELSE logLevel

(* Below FixLevel, a message that `trust` has left over can give a new locking command its reply. So a group that has been  *)
(* trusted takes none while only the silence of some nodes keeps it there. Beside older nodes, it must do as they would.     *)
AwaitsFixes(c, logLevel, lineage, known, limit) ==
    /\ ~HasFixes(logLevel) /\ c.op \in LockingOps /\ lineage # <<>> /\ HasFixes(limit)
    /\ {known[p] : p \in DOMAIN known} \cap 1..FixLevel - 1 = {}

(* A join entry's ticket is l for "at least level l", and -l - 1 for "down to level l". A new *)
(* leader can say the first before it has applied its log, and so before it knows the level.  *)
LevelChange(from, to) == IF to < from THEN -to - 1 ELSE to
LevelAfter(level, change) == IF change < 0 THEN -change - 1 ELSE IF change > level THEN change ELSE level

(*
--mpcal Upgrade {
    part Upgrade()
    variables
        level = 0,                      \* @durable @status
        known = Zeros, limit = Level,   \* the level that each node knows, and the highest that the operator allows
        \* What reports say. Its type leaves them room for a later version's, which may be above 63.
        ownLevel = Level,               \* @type: Int;
        logLevel = 0;                   \* the level behind the last entry

    \* The node stays as it is until it is started with a design that knows its level.
    macro Halt() {
        await level > KnownTo(self);
        Follow(term);
        role := "outdated";
    }
}
*)
=============================================================================
