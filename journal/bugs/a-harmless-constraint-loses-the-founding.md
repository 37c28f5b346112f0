# A harmless constraint loses the founding

**Found by** an independent tester (a model) of [the rule on constraints that read a boot](one-founded-read-stands-for-all.md).

**How it showed.** If a right design's only check had `CONSTRAINT FaultsSoFar <= 1`, `build` exited with 3 for `founding of` each boot. Release 513a21a5 builds it.
A later tester (a model) showed the same for `Next \/ Keep(vars)` with `Keep(x) == UNCHANGED x`, and for `ACTION_CONSTRAINT vars' # vars`. Those counted as reading a boot.

**Cause.** `coverage/founding.go` asked whether a constraint reads `FaultsSoFar`, and not whether it leaves out a step of a new cluster.

**Fix.** A conjunct that depends on `FaultsSoFar` alone, and holds of 0, allows every step before the first fault, so it does not count.
Nor do variables of which a formula asks only whether they change, through an operator or by `=` and `#`.

**Left.** A harmless formula that mixes `FaultsSoFar` or a boot with other variables still needs a check without it, or a waiver.

**Test.** `TestAHarmlessConstraintKeepsTheFounding`.
