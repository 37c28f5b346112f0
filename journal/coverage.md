# Refusing what no check covers

**Problem.** A ticket machine with no crash in its model built, and gave out ticket 1 twice. A branch behind
`clock[self] > 500`, with `MaxClock` at 2, got no note, because only labels and `either` branches were counted. A `DEBIT` that
overdraws built, since no client of the model sent it.

**Probes in the IR.** Counting inside the evaluator's `IF` would have counted a property's use of `Max` as the nodes' use. So
the compiled steps get their own copies of the operators that they call, with a probe in each branch. A probe that has been hit
is one atomic load, and remembered steps do not run it at all. The same copying is what lets a mutant leave the specification alone.

**When has a branch run?** For statements, when a step through it was taken: `either { last := 0; await never }` is entered in
every state. The probes on the way travel with the successor, and count only if it is within the constraints. Otherwise
`CONSTRAINT FaultsSoFar = 0` would have passed as a spent budget. For an `IF`, evaluation is enough, since
`await IF a THEN b ELSE FALSE` has an arm that no step can take.

**Constants.** A probe makes an expression non-constant, and the checker would compute it at each use. Passing over constants
would miss `Needed == IF Replicas > 3 THEN 2 ELSE ...` with three nodes in the model and five in production. So each constant with
an `IF` is evaluated once on the side, and the arms that production takes must be among those that some check takes.

**The unwritten `else`.** Requiring every one would refuse the tutorial's own design, which drops unknown requests. Requiring none
would pass `if (clock[self] < 500) { last := last + 1 }` followed by a reply. It is required unless the whole step then does nothing but read.

**What it found.** Of six bundled designs, `ledger` had four holes (no model client asked a question or made a bad transfer),
`replicated` two, and the store three. Each of the six PGo designs that pass their checks needs from 3 to 13 waivers, since their files may not change.

**Names.** A waiver by line breaks at each edit, and one by ordinal silently moves to another branch. A name is the owner and the
text, printed from the syntax tree, with an ordinal only among equal texts.

**Cost.** User time on one worker of a busy machine, in seconds, without and with probes (three runs each): `leaders.cfg` 3.9 to 4.1 and 3.7 to 4.2,
`rejoin5.cfg` 11.8 to 13.5 and 11.7 to 13.7, 100 walks of `walk3.cfg` 3.7 to 4.0 and 3.8 to 4.1.

**Cost elsewhere.** A branch that only a rare walk reaches can be lost by an unrelated edit, and the build is then refused.
