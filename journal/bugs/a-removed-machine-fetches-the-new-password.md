# A removed machine fetched each new password

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `resize --remove` or a repair, and a whole rotation, the old machine saved the new password as it started. Its folder could back the cluster up, and change the password.

**Cause.** Only replacements called for a new secret, and rosters carry the credentials under the secret.

**Fix.** `Departures` counts removed hosts too. Hosts refuse a removed machine's `run` at once, as they do a replaced one's. `resize --remove` renews the secret as `replace` does. Each rotation first ends a secret that a departed machine has, or refuses, and `rotate finish` ends it too. That also mends clusters from which 0.5.0 removed a machine. No new secret is made in a removed machine's folder.

To renew the secret only in `rotate finish` would have been too late: the new password can be fetched before that.

**Cost.** After `resize --remove`, other copies of the folder need the new `cluster.toml`. While a departed machine's secret works, a rotation needs every machine.

**What is left.** A repair does not renew the secret by itself. Nobody is there to copy the new file, so backups that run from another folder would stop unannounced. Until the next rotation or removal, the repaired machine's folder can still give orders.

**Test.** `TestARemovedMachineKeepsNoPower`, for both ways out, and `TestAReplacedMachineKeepsNoPower`.
