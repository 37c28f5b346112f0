# A removed machine fetched each new password

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `resize --remove` or a repair, and a whole rotation, the old machine saved the new password as it started. Its folder could back the cluster up, and change the password.

**Cause.** Only replacements called for a new secret, and rosters carry the credentials under the secret.

**Fix.** `Departures` counts removed hosts too. Hosts refuse a removed machine's `run` at once, as they do a replaced one's. `resize --remove` renews the secret as `replace` does. Each rotation first ends a secret that a departed machine has, or refuses, and `rotate finish` ends it too. That also mends clusters from which 0.5.0 removed a machine. No new secret is made in a removed machine's folder.

To renew the secret only in `rotate finish` would have been too late: the new password can be fetched before that.

**Cost.** After `resize --remove`, other copies of the folder need the new `cluster.toml`. While a departed machine's secret works, a rotation needs every machine.

**Test.** `TestARemovedMachineKeepsNoPower`, for both ways out, `TestARotationEndsTheSecretOfARemovedMachine`, and `TestAReplacedMachineKeepsNoPower`.

## A repair

At first a repair did not renew the secret. Nobody is there to copy the new file, so backups from another folder would have stopped. That folder and the removed disk have the same bytes, so nothing in them can tell the two apart.

**Fix.** A repair renews the secret. If a machine is away, [the supervisors try again](an-interrupted-repair-never-ends-the-secret.md).
A folder in which no host has run keeps a key in the user's folder of keys, and enrols it whenever it follows the moves (`deploy/enrol.go`). A call that meets a later secret fetches that, encrypted for the key, and is made again.
The key goes with a computer. So it gets nothing once a machine with one of that computer's addresses is removed, or after any `replace`, which forgets the old address. `run` deletes the key of its own folder.

**Dropped.** Only a clear refusal in the other folders: it would come at night, to a job that nobody reads. A key in the folder: the folder is copied to every machine. Renewing whenever a departed machine's secret works: that would race with `replace`, and cut off the tool in the middle of an upgrade from 0.5.0.

**What is left.** A removed machine that had an operator's folder and keys on its disk is recognised only by its address, so not behind a translation of addresses, nor by a name that no longer resolves. A dead spare holds the renewal up until it is back or removed.

**Cost.** One file among the user's keys for each folder, `run/enrolled.json` on each machine, and one more admin path. After a repair, a folder that has never been used needs the new `cluster.toml`.

**Tests.** `TestARepairEndsTheSecretByItself`, `TestARepairEndsTheSecretOnceASpareIsBack`, `TestWhichFoldersAreGivenALaterSecret`.
