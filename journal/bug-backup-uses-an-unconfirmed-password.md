# `backup` failed at a machine that had missed a rotation

Found by an independent tester (a model). It logged in with the new password alone, and exited with 2.

**Fix.** `backup` and `restore` try the last password if the new one is refused.

**Test.** `TestAMachineThatMissedARotationIsBackedUpWithTheLastPassword`.

**Left.** `call`, the load tools and the gateway's relay still give only the new password.
