# An earlier cluster file brings an ended password back

Found by an independent tester (a model) of the operator's tools. Fixed for a machine that runs, and open for one that is off.

**How it showed.** An earlier `cluster.toml` was put back on a machine. Its host went on refusing the ended password. After a crash it took that one, and refused the present one, for some seconds.

**Cause.** The highest edition was only in memory, and nothing wrote it back until the next change.

**Fix.** Hosts and supervisors look at the file four times a second, and put it right (`deploy/mend.go`). A supervisor also does so before it starts a host, and starts none until that has worked.

**Tests.** `TestAHostThatCrashesOnAnEarlierFileStartsOnTheLatest`, `TestAHostWithoutASupervisorPutsAnEarlierFileRight`.

**Cost.** Up to a few calls of `stat` four times a second in each of those processes. It was not measured.

**Open.** If no process of the machine runs when the file is put back, none knows better. Its hosts take the ended password until a supervisor has compared rosters with another machine.
`TestAMachineThatStartsOnAnEarlierFileRefusesAnEndedPassword` shows that. No fix was tried: it needs a second record on disk, which an old copy of the whole folder would also bring back, or else hosts that refuse clients until they have heard from a peer.
