# A command that is undone keeps what it did to a variable that its author added

**Open. Found by** a reading of [the undoing](bug-a-derived-key-tears-a-backup.md), and shown on real nodes by its test.
A copy of the store counts its `SAVE`s in a `@lazy` variable, within `Change`. One `SAVE` then writes a key that `Written` lacks. Its client is told that it was not run, and the table is as before, but the count has risen.

**Cause.** `Confine(table, keys, strayed)` ends its block early, and `ChangeOrUndo` puts back only the listed keys of `table`. Snapshots and backups lack such a variable too, and the manual says that a command's whole effect belongs in `table`. Nothing enforces that.

**Considered, and not built.**

| Way | Obstacle |
| --- | --- |
| Refuse an assignment to another stored variable within the block | The store's own `Put` clears `slim` there. To allow constants would let a user's flag through. |
| Let `Confine` put back each other variable that its block assigns | It copies a large variable for each command. It also changes the store's compiled code, whose splits and upgrades must then be judged again. |

The first way would do if `Put` left `slim` to its caller.

**Until then,** keep all that a command changes in `table`.

**Test.** `TestACommandThatIsUndoneLeavesAnAddedVariableAsItWas` in `ops/cluster`, as a known issue.
