# A respelling that fails where the old code did not was shown to agree

**Found by** an independent tester (a model). `upgrade` approved two changes, after which one request stopped both nodes:

- `n <= Most - balance` became `balance + n <= Most`, which overflows for a deposit of 2^63-1.
- `n # 1000 /\ (n * n) \div (1000 - n) >= 0` had its conjuncts swapped, and so divided by zero.

**Cause.** The prover shows two spellings equal wherever both are defined. Its sums are unbounded, and it sorts conjuncts.

**Fix.** `internal/checker/mixed/hazards.go` lists each operation that can fail, with the conditions that lead to it. A name or an argument counts where it is used.
For each of the new spelling's, the prover must show that the old one fails too. Otherwise the result is `incomplete`, with the line and an id for a waiver. Any operator that is not listed as total can fail.

**Tests.** `TestARespellingThatCanFailIsNotPassed`, and `TestWhereTheProverFindsNoNewHazardTheEvaluatorFindsNoNewFailure`, which evaluates random respellings at the extreme integers.
The row "two statements" of `TestAnotherSpellingIsPassed` was wrong: `b + n - f` is `b + (n - f)`, and `b := b + n; b := b - f` overflows sooner. It is now a row of the first test, and a pair that keeps the grouping has its place.

**Wrong guess.** I expected no reordered sum to pass. Terms may change places; only new groups are refused.

**Cost.** Nothing is known of a variable's range, so `i < n` may not become `i + 1 <= n` without a waiver. Lengths and counts are known to be small.

**What is left.** A real edit that is seen in the model may still fail beyond the model's values, as any new design may. A field that every stored and sent record of its kind has is taken to be there.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
