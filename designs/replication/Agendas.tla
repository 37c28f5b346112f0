------------------------------ MODULE Agendas -------------------------------
(* What the time in an entry does. Nothing here reads a clock, so replicas   *)
(* agree on what has expired, whatever their clocks say.                     *)
EXTENDS Group, Alarms

(* Expired strings that an entry removes. instep.toml sets these. *)
SweepRate == 1     \* for each millisecond that has passed,
SweptForEach == 0  \* and for each of its commands

(* Sweeping takes a small share of a busy group's time, and yet outruns the commands that set expiries. *)
MostToSweep(elapsed, isAlone, commands) == IF isAlone THEN MostSwept ELSE Min(SweepRate * Max(elapsed, 0), MostSwept) + SweptForEach * commands

(*
--mpcal Agendas {
    part Agendas()
    variables
        now = 0,        \* @lazy
        expiring = {},  \* @lazy @type: Set(<<Int, Bytes>>);
        ringing = {};   \* @lazy @type: Set(<<Int, Bytes>>);

    \* The effect e is about to change a row of this agenda's kind.
    macro Reschedule(agenda, e) {
        if (e.key \in DOMAIN rows) { agenda := agenda \ {<<TimeAt(rows, e.key), e.key>>}; };
        if (e.kind = "put") { agenda := agenda \cup {<<UnpackInt(e.value), e.key>>}; };
    }

    \* A snapshot is about to put the rows `put`, and to drop those at the places `dropped`.
    macro RescheduleAll(put, dropped) {
        expiring := (expiring \ AgendaOf(ExpiryTable, rows, DOMAIN put)) \ AgendaOf(ExpiryTable, rows, dropped);
        expiring := expiring \cup AgendaOf(ExpiryTable, put, DOMAIN put);
        ringing := (ringing \ AgendaOf(AlarmTable, rows, DOMAIN put)) \ AgendaOf(AlarmTable, rows, dropped);
        ringing := ringing \cup AgendaOf(AlarmTable, put, DOMAIN put);
    }

    macro RingFirst(time) {
        with (alarm = Soonest(ringing)) {
            now := Max(now, alarm[1]);
            with (command = AlarmCommand(alarm[2])) { SweepNamed(command); };
            with (effects = Rung(StateLacking(table, rows, now, Lacking(level)), alarm[2], time - now)) {
                for (nth \in 1..Len(effects)) { with (effect = effects[nth]) { Effect(effect); }; };
            };
        };
    }

    macro SweepFirst() {
        with (effect = Erase(Owner(Soonest(expiring)[2]))) { Effect(effect); };
    }

    macro SweepNamed(c) {
        for (nth \in 1..(IF IsOverdue(expiring, now) THEN Words(c) ELSE 0)) {
            with (effect = Erase(Word(c, nth))) { if (HasLapsed(MachineState(table, rows, now), effect.key)) { Effect(effect); }; };
        };
    }

    \* Each alarm runs at its own time. Commands must also see those rung that these set, so their entry makes further passes.
    \* Nothing happens to a restore's partial data.
    macro Advance(time, isAlone, commands) {
        for (pass \in 0..(IF isAlone \/ ~HasFixes(level) THEN 0 ELSE 3)) {
            if (IsOverdue(ringing, time) /\ ~restore.loading) {
                for (rung \in 1..MostToRing(ringing, time, isAlone) * 8 ^ pass) { if (IsOverdue(ringing, time)) { RingFirst(time); }; };
            };
        };
        with (most = MostToSweep(time - now, isAlone, commands)) {
            if (~restore.loading \/ ~HasFixes(level)) { now := Max(now, UpToAlarm(ringing, time)); };
            if (IsOverdue(expiring, now) /\ ~restore.loading) {
                for (swept \in 1..most) { if (IsOverdue(expiring, now)) { SweepFirst(); }; };
            };
        };
    }
}
*)
=============================================================================
