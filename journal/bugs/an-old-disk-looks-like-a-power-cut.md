# An old disk that no copy went beyond passed as a lost tail

**Found by** an independent tester (a model), with [the long loss](long-loss-passes-as-lost-tail.md). It was fixed first for an old data folder and for a copy of the whole cluster folder, as told here.
Since 0.5.0 [referees](../freshness.md#snapshots) show a snapshot of one machine's disk. That of a lone machine, or of all together, is **open**, and [no fix is possible](../weighing-referees.md#what-no-rule-can-see). `TestALoneMachineNoticesASnapshotOfItsDisk` is expected to fail.

**How it showed.** A host rebooted on an old disk, no other node had read from what was gone, and `verify` passed with a lost tail. If all hosts went back to one clean stop, it passed with none.

**Cause.** The data folder is what a power cut or a stop at that moment would have left, and `verify` had no other evidence. Only hosts whose design cannot know an old disk kept a receipt.

**Fix.** Every host keeps a receipt, outside its data folder. It now has the flushed block's clock too, is flushed every 5 s, and has three pages, so that a power cut cannot garble all.
A log that is behind its receipt has lost flushed events, which no power cut does. That is a gap, whether or not the host has started again, unless a live copy goes beyond the log and to within a second of the receipt.

Two more proofs were known to recovery, and did not reach the verdict:

- Blank sectors that a later block calls flushed passed as a power cut, in a folder that had not been recovered. They now fail, as other damage does.
- After a recovery, a log that ended before such a block or a checkpoint could pass as a lost tail. Its boot is now marked as refuted.

**A copy of the whole folder** brings its own receipt, and has the bytes of a power cut. But its files are new ones, and no program can set a file's time of birth.
So a receipt now has its own file's birth, after the bytes that 277547b0 reads. A host without a witness that finds another birth marks its boot as `copied`, and refuses to start if its design cannot know an old disk.
`verify` gives a gap, unless a live copy goes beyond the log and another node of the group lost nothing then. Otherwise the keeper's copy may have gone back too.

With `tickets`, a copy by `cp -a`, two more tickets and a reboot on the copy, 277547b0 gave ticket 2 again and passed. That start is now refused, and after `--revive` the verdict is `gaps`,
whether the copy was of a running or of a stopped cluster. A reboot without a copy, and a copy without a reboot, still pass.

| Other evidence | Why not |
| --- | --- |
| The kernel's boot id | It changes in a power cut too. Where it has not changed, the witness already shows the loss. |
| The inode's number | Some file systems do not keep it over a reboot, and a copy may get the number that the original has freed. |
| The time of the inode's last change | `chown` and `chmod` move it too. A copy that is written over the receipt in place is seen by [its seal](a-backup-written-over-its-folder-passes.md). |
| A second receipt outside the folder | A new disk lacks it, and a snapshot takes it back. |

A folder that has only been moved cannot be told from an old copy, so it costs a refusal or a gap too, unless the operator leaves out the receipts. The first version refused only a copy of a running host, and a stopped one still repeated a ticket.

**What one machine cannot see** is a snapshot of the disk, which takes the births back too. Take run A, in which a machine loses power at time t and returns at u. In run B it goes on serving its own clients after t, unheard by any other node or keeper, and returns at u with its disk as it was at t.
Every block of every disk is then the same in both, and both have a new boot id. A must pass, by the promise that a power cut leaves a lost tail, so B passes too. Both verdicts say that the node's replies from t to u are unknown.
The same holds if all machines go back together, and for what was flushed in the last 5 s before a real power cut, if the data folder then goes back by no more than that.
It also holds for an old data folder of 262fd4c or before, after a reboot, since those releases keep no receipt.
No protocol closes this while a host may answer alone. Evidence would have to leave the machine before each reply, and a cluster on one machine, or one with all its folders put back, has nowhere else to keep it.
A client is the only witness, which is why `instep load` checks answers from outside.
Calling every such loss a gap was rejected: each power cut of a whole group would be a gap for good.

**Cost.** One write to the page cache for each flush, a flush every 5 s on a host that writes, and two at each start.

**Tests.** `TestAllDisksGoBack` in the audit passed twice, wrongly, before the fix. In `trace/verify`: `TestAnOldDiskThatItsReceiptGoesBeyondIsNoPass`, `TestACopyThatWasLiveExcusesNoLaterFlush` and
`TestBlankSectorsThatALaterBlockCallsFlushedAreNoPowerCut`. For a whole folder, they are `TestACopyOfAWholeFolderIsNoPowerCut`, and `TestABootSaysThatItsWholeFolderIsACopy` in `wal`.
For a snapshot it is `TestASnapshotOfAMachinesDiskIsNoPowerCut` in `ops/cluster`. That replaces an expected failure of `verify` on simulated hosts, which have no referees.

**A test that had been eased.** `TestAKillInALongWriteOfZerosIsNoLoss` first expected `gaps` once the witness was gone, and was changed to a pass with a lost tail. The change was right: those files are a power cut's,
and the checker gave that verdict before the test was written. It now also requires that just this node is named, that the loss fails without a listed fault, and that a receipt beyond it makes it a gap.
