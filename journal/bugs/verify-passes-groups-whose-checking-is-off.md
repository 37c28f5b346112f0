# `verify` passed groups that nobody had checked

**Found by** an independent tester (a model) of the checker.

**How it showed.** With `no_check` set from another folder, or on one machine alone, `verify` said "pass: 0 events" of a run that broke its invariant.

**Cause.** A checker that is switched off reports `none` with the present time, to show that it lives. `Await` took that for a checker that had caught up, and `Merge` passes whatever lists no gap.

**Fix.** `Await` makes a gap of each share whose report is `none`. It names the machine, and `--replay`.

Replaying such a share unasked was not chosen: it can take a machine's memory where the operator expects a query.

**Test.** `TestGroupsWhoseCheckingIsOffGetNoPass`.
