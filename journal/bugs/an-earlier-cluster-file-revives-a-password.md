# An earlier cluster file brings an ended password back

Found by an independent tester (a model) of the operator's tools.

**How it showed.** An earlier `cluster.toml` was put back on a machine. Its host went on refusing the ended password. After a crash it took that one, and refused the present one, for some seconds.

**Cause.** The highest edition was only in memory, and nothing wrote it back until the next change.

**Fix.** Hosts and supervisors look at the file four times a second, and put it right (`deploy/mend.go`). A supervisor also does so before it starts a host, and starts none until that has worked.

**Tests.** `TestAHostThatCrashesOnAnEarlierFileStartsOnTheLatest`, `TestAHostWithoutASupervisorPutsAnEarlierFileRight`.

**Cost.** Up to a few calls of `stat` four times a second in each of those processes. It was not measured.

## A machine that was off

If no process of the machine runs when the file is put back, none knows better. A second record on disk would not help, since an old copy of the whole folder brings that back too.

**Fix.** On several machines, a host takes no password until it has compared credentials with enough hosts to make a majority of one of its groups (`serve/compare.go`). A comparison counts for both sides, so a majority that is up never waits for a timer.
The host asks before it opens its ports for clients, so an ordinary restart refuses nobody. A host that shares no group asks up to four others once.

**Dropped.** One peer's word: two machines that were restored together would vouch for each other. All peers' words: one dead machine would shut the cluster.

**Tests.** `TestAMachineThatStartsOnAnEarlierFileRefusesAnEndedPassword`, `TestAMinorityOfEarlierFilesDoNotVouchForEachOther`.

**Cost.** A host that starts in a minority refuses the right password too, also for `/metrics`, and starts up to 2 s later if the others' packets are lost. A majority that starts on earlier files takes their password until it hears of a later one.

That shut every client out of a design that serves with a minority, until the other machines were back or replaced. So the machines that `run --absent` names are not counted.

## Earlier files on most machines

The second record was dismissed too soon. One slip, such as a tool for configuration that has a stale copy, gives all machines an earlier `cluster.toml` and leaves the rest of their folders.

**Fix.** A machine keeps its credentials and secrets in `run/credentials.json` too, and a host that starts takes the later of the two (`deploy/kept.go`).

**Test.** `TestEarlierFilesOnAllMachinesBringNoPasswordBack`. The two tests above now delete that copy as well, so that they still test the comparison.

**What no fix can do.** If most of a group's disks go back whole, and no other machine answers, they see just what they saw before the rotation. Their data has gone back too.
