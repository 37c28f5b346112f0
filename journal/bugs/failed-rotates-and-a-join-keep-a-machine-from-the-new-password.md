# Failed rotations and a join kept a machine from the roster

**Found by** an independent tester (a model) of the operator's tools, before any release had it.

**How it showed.** A machine that was cut off tried `rotate` three times, while another joined the rest. Back again, it refused the new password, and tools at times exited with 2.

**Cause.** Its tries had raised its revision above theirs. So it ignored their roster, and they refused its, which lacked a host.

**Fix.** A supervisor that meets a higher revision with fewer hosts merges the two under a revision above both. `FollowMoves` passes over a roster that it cannot take.

**Test.** `TestAMachineWhoseTriesHaveRaisedItsRevisionTakesAJoin`.

**Cost.** None measured.
