# A box that gains a reader has lost its messages

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A durable design sends to a mailbox that no step reads. The upgrade that adds the reader passes its check, and the reader begins at entry 2.

**Cause.** Nodes drop what is sent to a box without a reader, and the model keeps it, also through the upgrade.

**Fix.** The check compares which node reads each box, with the deployed constants. If a box gets another reader, or its first, the result is `incomplete`.

**Cost.** Such a change needs `--unchecked`, even if nothing was ever sent there.

**Test.** `TestWhatOnlyTheModelHasKeptCannotBeUsed`.
