# One wrong declaration stopped a group for good

**Found by** an independent tester (a model). `PUT` was declared as a `setif` with one argument of four. `up` passed, one `PUT` was committed, and every replica failed on it at every start.

**Cause.** Declared commands were only type-checked. No model's client sent them.

**Fix.** `build` draws requests from each command's syntax, with each word, option and small number of repeats, and encodes them with the gateway's own templates (`internal/checker/commands`).
A client that sends those takes the place of the model's own, in the design's first check. A step that fails in a node, and fails again with the deployed constants, refuses the design and names the request.
This runs at every checked build, so no stamp can go stale. The commands are also in [the design's hash](upgrade-ignores-changed-commands.md).

**Tests.** `TestTheStoresCommandsAreSentAsTheyAreDeclared` and `TestBuildRefusesACommandThatFailsAStep`.

**Cost.** A few seconds of each checked build of the store.

**What was left.** A free argument gets three values, so a step that fails only on another is not found here, and no search finds every value. The store now [contains such an error](../containing-errors.md): the command is undone, and its client is told.
`TestACommandThatFailsGetsAnErrorAndChangesNothing` in `e2e` requires that. It replaces a test which expected `build` to find the value 57. A design of your own must use `Try` or `TryOr` itself.

**Still open** outside the library. `TestACommittedEntryThatFailsStopsNoReplica` in `e2e` is expected to fail: a log of two replicas passes `build`, confirms the entry 57, and both then stop at their start. No fix was tried. One would have `build` name the steps that can fail outside `Try`.
