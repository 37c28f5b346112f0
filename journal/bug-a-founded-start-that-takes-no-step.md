# A founded start counts though no check takes a step from it

**Open. Found by** an independent tester (a model) of [the rule that some check must start founded](bug-a-founded-start-that-no-check-takes.md).

**How it showed.** An `ACTION_CONSTRAINT` allowed no step while a boot was founded. `up` passed, and the first request broke the checked invariant.

**Cause.** `startsOf` in `coverage/disks.go` looks at the initial states and their constraints, and not at whether a node read its boot from there.

**Why it is open.** Nothing has been tried. The search would have to note what each read of a boot gave.

**Test.** `TestAFoundedStartMustTakeAStep` is expected to fail.
