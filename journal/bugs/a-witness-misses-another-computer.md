# A host that had run on another computer came back sure of its old disk

**Found by** an independent tester (a model), on clusters of three machines. The other computer was played by setting the host's files in `/dev/shm` aside.

**How it showed.** Machine m0 stops, and a copy of its folder runs on another computer at the same address, and confirms writes. Then the first computer, which has not rebooted, starts m0 again.

| What had gone to the other computer | Lost |
| --- | --- |
| An adopted copy. A backup of the retired folder was then restored over it, and a second copy adopted. | Two increments of the store, once m0 made a majority with a peer that lagged |
| A copy without `run/` | The same, and `tickets` gave ticket 2 again |
| A whole copy, which only the store starts | The same increments |

If the first computer had rebooted, or the copy had run on it, the host waited instead.

**Cause.** A witness shows only that the host has not run on since on its own computer. Besides, a retirement was unused if a file was absent, and a folder was the home if its mark was absent. A restore or a partial copy makes both so.

**Fix.** [Peers remember a host's lives](../freshness.md#another-computer), and refuse the link of one that has had a successor. `retire` puts the witness in doubt.
It also makes a folder that the heir renames, whose time of birth no backup has. The data folder notes its own time of birth, which decides where the mark is missing.

A node that answers without asking its peers is not stopped by a refused link, so [it asks its referees](a-first-computer-gives-tickets-again.md).

**Tests.** `elsewhere_test.go`, `TestABackupOfARetiredFolderBringsNoRetirementBack` and `TestACopyWithoutRunIsKnownForOne`, in `ops/cluster`.
