# `up` called the change from release 0.2.0's store unsafe, for an error in the model

**Found by** an independent tester (a model). Old steps filled the ghost `chosen` in its old form, and the new `StoreAt` failed on it. `up kv` exited with 1, although no stored data was involved.

**Cause.** Any error of evaluation in a mixed model counted as a violation.

**Fix.** An error counts only in code that nodes or migrations run. One in a property, a ghost or a client gives `incomplete`, with its place.

**Test.** `TestAnErrorInAPropertyIsNoViolation`.

**What failed.** I let old steps fill their ghosts with the new design's operators of the same name, so that the change could pass. The search then broke `TablesFollowTheLog`, since 0.2.0 keeps no `asked`, and the change was called unsafe again. That was taken out.

**What is left.** So that release's store still needs `--unchecked`, now after exit code 3. `e2e/release_test.go` still gives that flag for every release: a checked change of the store takes minutes of processor time.
