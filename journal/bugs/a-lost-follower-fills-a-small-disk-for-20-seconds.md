# A lost follower fills a small disk for 20 seconds

**Open.** No data is lost. No fix has been tried.

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it shows.** Three replicas with `--disk 120` hold 4 MB of keys, which are overwritten at 40 to 60 MB/s. One follower is killed. Both other hosts then report a full disk, and every write gets `OOM` for 21 s, though the load has ended.
Without the kill there is no `OOM`. At about 15 MB/s, one run of three showed it.

**Cause.** Until a follower has been silent for `DeadBeats`, which is 2 s, the others keep up to `MaxKeepBytes` of entries for it, whatever their disks. Those are in the checkpoints, which grew from 4 MB to between 31 and 42.
`Full` goes by the last checkpoint. The entries are soon dropped, but a host that refuses writes logs little, so its next checkpoint comes only after `calmPeriod`.

**Test.** `TestALogIsNoLongerFullSoonAfterItsStateHasShrunk` is expected to fail. It shows the wait for the next checkpoint, and not the kept entries.
