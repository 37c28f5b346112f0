# An old disk brought its earlier settings back for good

**Found by** [an independent tester](../testing-seals-and-settings.md) (a model), before any release had it.

**How it showed.** Five machines had `old_disks=0`, and `set old_disks=2 strict_writes=true` exited with 0. One disk then went back to a snapshot from before that.
Its nodes caught up, and `status` showed nothing wrong, but the machine kept both earlier values.
When that one disk went back again, while two good ones were off, its nodes led, and 238 acknowledged writes were lost.

**Cause.** The cluster file is on the disk too. `set` [left word](../absent-machines.md) only if a machine was absent, so nothing told this one that it was behind.

**Fix.** `set` now leaves word of each setting on which safety rests, even if every machine has it. It does so after its restarts, so that no machine which hears of the word early restarts out of turn.
In the same run the machine then had both values again, the groups waited for the good disks, and none of 4,386 writes was lost.

A second tester (a model) found that `set` exited with 0 and left no word if its own folder lacked `bin/instep`, though only the machines need that. An old disk then kept `old_disks=0`. It now leaves word from any folder.

**What remained in 0.5.0,** until hosts [compared settings at their start](old-settings-on-two-old-disks-split-the-replicas-for-good.md). The machine takes part with its earlier values until it has asked a peer, which it does every 3 s, and restarted. Three runs that aimed at that moment lost nothing, probably since the restarts of `set` had left the others a later log.
With one machine of three dead, that restart waited 57 s, until it returned. Four more runs aimed at that, and lost nothing: the old disk stayed unsure.
`memory_mib`, `disk_mib` and `prefer_zone` still go back with a disk, as do values that were edited by hand.

**Tests.** `TestAMachineOnAnOldDiskTakesTheSettingsAgain` and `TestSetLeavesWordFromAFolderWithOnlyTheClusterFile`.
