# Alarms of a new command split the replicas during its reversal

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** Payments that a new command has scheduled fall due during `upgrade --reverse`. It exits with 0, and three leaders in turn give the balances 374, 289 and 310.

**Cause.** A level holds requests and letters back, but an alarm rings at any level. New nodes ran it, and nodes that had gone back dropped it.

**Fix.** Before any host goes back, the tool lowers the level in stages, one for each op of an alarm or a message that is given up (`ops/cluster/descend.go`).
It reads all groups through the pages of a backup, before each stage and after it, and refuses if such an alarm is set. A refusal raises the level again.
A host that restarts forgets its limit, so the tool then reads the data once more.

**What else was weighed.** To drop a disabled alarm on all replicas would keep them equal, and lose a confirmed payment. A leader that refuses to lower its level would not protect clusters that run the library of 0.5.0.
The first version of the fix stopped at every level that lacks an op. Between two editions of the library, that refused alarms which both versions know; `TestAReversalToAnEarlierEditionKeepsTheCommandsOfBoth` has that.
Replicas that already differ are not mended. `verify` shows them by `TablesAgree`; empty the disks of those that are wrong, one at a time.

**Cost.** Such a reversal reads all data twice for each stage, which makes a backup that runs meanwhile begin again. One that gives up no such op reads nothing.

**Test.** `TestAReversalLeavesNoAlarmOrMessageBehind`.
