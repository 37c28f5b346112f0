# Hosts that had lost their folders in `/dev/shm` kept a rebooted peer out

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** Two of five lost those folders while they ran. A third rebooted, and waited for them for good.

**Cause.** They could not store their registers, and so refused each notice.

**Fix.** They make the folder again. The register is whole in the process's memory.

**Test.** `TestARefereeAnswersAfterItsMemoryHasBeenEmptied`.
