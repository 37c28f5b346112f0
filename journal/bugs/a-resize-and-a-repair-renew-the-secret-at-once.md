# A resize and a repair renew the secret at once

**Open.** It gives a needless warning, and no machine keeps a power by it.

**Found by** CI, when `TestAPlainResizeEndsTheSecretWhenTheRepairerIsLost` failed once on a busy machine.

**How it shows.** `resize` forgets a dead machine, exits with 0, and warns that the old secret still works, since "the cluster has a later secret". That is so only until the other renewal ends.

**Cause.** A supervisor asks for `repair` after a removal has stood still for 12 s, and `resize` waits 10 s for a dead machine. If that `repair` opens its folder just after the removal is saved, each makes a secret, and the lower one gives up.
The failed run had no output of the resize, but its times fit. With a rival started at that moment, the test failed so in 7 of 16 runs. Without one, the old test passed 40 of 40.

**The test was wrong.** It is to show that `resize` alone ends the secret. It held m4's lock to keep m4's repairs out, but a repair's renewal takes no lock. It now kills m4's supervisor once that has started its node, and requires the same.

An independent reviewer (a model) found the new test at least as strict.

**Fixed.** That reviewer also saw that `resize` exited with 2, after it had removed the machine, if its own folder had the rival's secret. That now gives the warning too. `TestARivalRenewalFailsNoCommandThatHasDoneItsWork` shows it.

**Not tried.** To let the losing command take up the later secret and finish that change. `TestARivalRenewalGivesNoWarning` is expected to fail.
