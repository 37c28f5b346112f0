# The checked upgrade from 0.5.0 is not judged

**Found by** a model, in the first run of the whole check on real clusters of the stock store and of the bank.

**How it shows.** Exit code 3 in the first checks: "Level changes from 48 to 56, but punctual.cfg cannot judge that". The bank also had 94 edits that no waiver accepted.

**Cause.** The library's models had no level for the fixes, since their specification knew nothing of levels. So the check gave `Level` a stand-in, with which one version broke its own properties. For the same reason, no mixed model ever ran the fixes.

**Fix.** In a mixed model the fixes have a level of their own. The one server keeps what its group lacks, and each committed change of that is an operation of nobody's, as a committed time is.
The model's operator gives no limit between two editions: with one, a rise of the level turned a command off, and `LogsNeedNoMore` failed. The tool gives no such limit either.
The way back [takes the same model](the-way-back-to-0-4-0-is-refused.md). `scripts/accept` now serves the bank too, whose edits hid [a real difference](the-banks-replicas-differ-in-an-upgrade.md).

**What was run.** The whole check did not fit in the time: on six shared cores it made 68 searches in 17 minutes, of about 400 each way, at a tenth of the usual effort.

- Each check with nodes was searched both ways as configured, at 0.15 of the effort. That gave the two false violations, above and on the other page.
- 23 checks that are made of walks were searched forward at a tenth of the effort, 22 of them also at both other scales. None failed.
- A longer search of `punctual.cfg` gave a third: a deposed leader says "outcome unknown" for a read that was not enabled, and the judge allowed that only for writes. In a mixed model it now allows both. So the whole check may have more of them.

**Test.** `TestTheMixedModelsCrossTheLevelOfTheFixes`. `TestTheUpgradeAndTheWayBackPassTheirChecks` has the whole, and runs with `-upgrades`.
