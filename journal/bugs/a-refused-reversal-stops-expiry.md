# A refused reversal stops expiry

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A reversal to 0.4.0 is refused, since keys have expiries. Afterwards expired keys are served, and an `INCRBY` of one is lost at the next upgrade.

**Cause.** The level was lowered before any host had tried its conversion, and stayed so after the refusal. Below `SessionLevel`, no entry gets a time.

**Fix.** The tool [reads the data first](alarms-split-the-replicas-during-a-reversal.md), and does not go below `SessionLevel` while a group has rows. Each refusal, also that of a host, lifts the limit and waits for the level to rise.

**Test.** `TestARefusedReversalDoesNotStopTime`.
