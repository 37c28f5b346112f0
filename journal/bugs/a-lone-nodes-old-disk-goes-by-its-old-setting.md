# A lone node's old disk went by its own `old_disks = 0`

**Found by** an independent tester (a model), before any release let that setting spare a referee.

**How it showed.** A machine was copied, the setting was raised, and a write was confirmed. All lost power, and that machine returned first, on the copy. It gave the old value, and confirmed a write.

**Cause.** The promise that no disk goes back was read from the disk that was in doubt.

**Fix.** A host without a witness relies on it only once half of its referees have answered, and none has another setting. Every machine has confirmed a raise, so those know of it unless they have gone back too.

**Cost.** With `old_disks = 0`, a lone node that reboots needs one neighbour, or an operator's consent.

**Tests.** `TestOneRefereeIsEnoughIfNoDiskGoesBack`, in place of a test which required that such a host starts alone, and `TestADisksOwnPromiseNeedsARefereeThatHasItToo`.
