# One spare with an old secret barred every repair and resize

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** A spare went back to a disk from before a `replace`. No dead machine was repaired after that, and `resize` blamed its own folder.

**Cause.** Any host's refusal counted as an objection to moves, also a refusal of the secret.

**Fix.** Such a host counts as silent, if another takes the secret.

**Test.** `TestAMachineWithAnotherSecretBarsNoMove`.

**Cost.** None measured.
