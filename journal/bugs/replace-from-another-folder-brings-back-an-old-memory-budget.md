# A machine that was replaced from another folder got an old memory budget

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** `set memory_mib=1024` ran on a machine, and `replace` later ran in the planned folder, which had 128. The new machine kept 128 MiB, stayed unsure, and its group answered `OOM`.

**Cause.** `set` left word only of the keys on which safety rests, so the new machine found nothing that it had missed.

**Fix.** `set` leaves word of every key, and a host [takes what it has missed before it starts](old-settings-on-two-old-disks-split-the-replicas-for-good.md).
Word alone would not do: catching up restarts a host only when its groups are whole, which they cannot become on the old budget.

**Test.** `TestAHostStartsWithTheSettingsThatItsDiskHasLost`.

**Cost.** None measured. A value that 0.5.0 has set has no word until it is set again.
