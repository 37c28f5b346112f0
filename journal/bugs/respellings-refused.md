# `upgrade` refused harmless respellings, and its waiver covered harmful edits too

**Found by** an independent tester (a model) of [the rule that each edit must be seen](upgrade-approves-hidden-rate.md): six ordinary respellings exited with 3.
The only way on was the waiver `edits since ID`, which also waived any harmful edit in that upgrade.

**Cause.** A respelling never matters, so no search can see it, and the prover knew only what comes to one normal form. The older rule for limits did not ask the prover at all.

**Fix.**

- `assume.go` compares two forms case by case. It assumes a condition that they test, and then its denial, keeps the range of each compared sum, and puts equals for equals. It gives up at 16 conditions.
- The algebra knows fields, `EXCEPT`, ranges, lengths and `\E`. Guards, jumps and each resource are kept as variables are, so independent statements commute.
- If no edit, constant or migration is left, no limit needs crossing.
- A waiver lists ids. Each is a digest of what both versions say at one edit.

On the way, two holes of the prover were closed by reading: factors could overflow, and two reads of one resource in successive blocks had the same form.

**Tests.** `spellings_test.go` has thirteen respellings, all refused before, and a slip in each that must still be refused. `prover_test.go` makes 4,000 random expressions.
The prover shows all but 4 equal to a random respelling, and the evaluator finds no difference in the 563 random slips that it calls harmless. `TestAWaiverIsForTheEditsThatItNames` has the waiver.
Two rows of `TestEditedLimitsAreJudged` are now shown to agree, as they do. A third gave way to one that does differ.

**What is left.** Beside a real edit, a respelt limit must still be crossed, so the two go in separate upgrades. Conditions on a quantifier's own name are compared only by their normal form.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
