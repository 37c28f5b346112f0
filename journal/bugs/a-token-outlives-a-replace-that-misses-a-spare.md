# A token outlived a `replace` that missed a spare

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `replace` exited with 0, and an earlier token still admitted a machine.

**Cause.** A token ended only with the secret, which changes only if all machines answer.

**Fix.** A token also signs the number of departures, so it ends with the roster that records one. That holds for `resize --remove` and repairs too. `token` first takes the hosts' roster.

**Cost.** Once a machine has left, this release's tool and hosts of 0.5.0 do not take each other's tokens, nor the other way round.

**Test.** `TestAReplacedMachineKeepsNoPower` and `TestARemovedMachineKeepsNoPower`.
