# A command that was undone kept what it did to a variable that its author added

**Found by** a reading of [the undoing](a-derived-key-tears-a-backup.md), and shown on real nodes.
A copy of the store counted its `SAVE`s in a `@lazy` variable, within `Change`. One `SAVE` then wrote a key that `Written` lacks. Its client was told that it was not run, and the table was as before, but the count had risen.

**Cause.** `Confine(table, keys, strayed)` ends its block early, and `ChangeOrUndo` puts back only the listed keys of `table`. Snapshots and backups lack such a variable too.
The manual said that a command's whole effect belongs in `table`, and nothing enforced that.

**Fix.** `table` and `slim` are marked `@confined`, and the block may use no variable without that mark. `check` and `build` refuse the design, also with `--unchecked`.
That covers every write, with `ONCE` or without, since the block has all of `Change`. A read is refused too: a node that took a snapshot would have another value, and would write another table.

| Not kept | Why |
| --- | --- |
| Put back each variable that the block assigns | Snapshots and backups would still lack it. |
| Refuse other variables in every such block | The store of 277547b0 clears `slim` there, and must still load, and compile for a reversal. |
| List them in a fourth argument of `Confine` | I built this first. The tool of 277547b0 could then not verify a cluster that had gone back to it, and the changed line left 109 ids without a waiver for the upgrade. |

**Tests.** `TestACommandThatUsesAnAddedVariableIsRefused` in `ops/cluster`, whose four designs were built before. `TestACommandThatIsUndoneLeavesItsCountAsItWas` keeps the count in `table`, on real nodes.
`TestConfineRefusesAVariableThatIsNotMarked` in `lower` has each kind of statement. These two were seen to fail later, with the undoing and the refusal taken out.

**Cost.** The store's generated Go is the same. A scratch variable in `Change`, or a read of `applied`, now needs the mark.
Whoever marks a variable, or changes one elsewhere than in `Change`, has changed the protocol, and must carry it in snapshots and backups. A copy of an earlier release's store has no marks, and is not refused.

**Since then.** 6d4f91ba made commands give their effects in place of assigning to variables, and deleted both tests.
