# A client that got `rounds` after it was done lost every reply

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** The server added the amount, and its reply was acknowledged and dropped. The client waited for good.

**Cause.** A node's courier dropped letters once a stored count said that all its processes were done. No new version lowers that count.

**Fix.** The courier also looks at the processes' labels, and never drops a letter if one of them cannot end. That also covers a finished process that is removed from a shared node. The count stays, so stored data and recordings keep their form.

**Test.** `TestAClientThatWasDoneIsServedOnceItHasRounds`.

**Left.** A reply that was dropped is gone, and its client still waits for it.
