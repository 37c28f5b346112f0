# `simulate` failed the store at its first transfer between slots

**Found by.** An independent tester (a model), who supplied requests that fund a payer.

**How it showed.** "The invariant LocksFollowTheRows is false", in a right run.

**Cause.** That invariant also said that each token is a locked key, which holds only of the library's own machine. `simulate` holds a run to the invariants of all checks.

**Fix.** That part applies only to the library's machine.

**Test.** `TestAMachinesTokensNeedNotBeItsKeys`.
