# A row's field named `kind` hides an edit

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A fee tests `account.kind = "premium"`, and `"premium"` is new in `NewCommands`. No edit is listed, and the replicas differ.

**Cause.** The test counted as false in the old version because no stored or sent field of that name could hold the string. A decoded row's field can.

**Fix.** The tested value is followed back through names, parameters and branches (`mixed/flow.go`). If it may come from a row's shape, or from a record that is built of a client's text, the code is an edit.
A call behind a test of `s.lacks`, as in the store's `once`, is not followed. `Since` had a like fault: it hid code also on a state from `MachineState`, where it is always true. That is now an edit too.

**What else was weighed.** To accept only the name `op` would leave the fault for rows that have such a field.

**Test.** `TestACommandThatWaitsForALevelIsNoEdit`.
