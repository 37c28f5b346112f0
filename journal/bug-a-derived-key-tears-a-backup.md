# A command that wrote a derived key tore backups

**Found by** [a review](written-keys.md), and shown on real nodes by an independent tester (a model). `SAVE key value kind:word(main|draft)` wrote `KEY:draft`, and the workload had an example of `main` alone.
The gate passed, and each backup had about 5,000 of 20,000 pairs torn.

**Cause.** Backups and snapshots go by `Written`. `Confine` checks that list, but only for the requests that a model sends.

**Fixed in part.** `build` now [sends each declared word and option](bug-a-changed-command-stops-a-group-for-good.md), so it refuses that design. `TestTheStoresCommandsAreSentAsTheyAreDeclared` shows it.

**Still open.** A key that only some *free* bytes lead to, without an `IF` or `CASE` that coverage would ask for, is not found. `TestAKeyThatOnlySomeBytesLeadToIsRefused` shows one, and is expected to fail.
Only a test in the running node would close this. These ways were weighed, and none was built:

| Option | Judgement |
| --- | --- |
| Compile the assertion | It stops every replica at the same entry. |
| Keep a shared copy of the table for a backup | Snapshots go by `Written` too. |
| Let `Put` note stray keys in a first pass | A command may assign to `table` without it. |
| Let `Confine` run its block once without writing, and skip it if it names another key | The one to build. It needs a change to the language and to `Execute`. |
