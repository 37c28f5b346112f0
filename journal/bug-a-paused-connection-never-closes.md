# A connection that was not being read never closed

Found by an independent tester (a model), as another form of [an output's bug](bug-output-value-goes-to-gone-client.md).

- **How it showed.** A JSON client took a lock, sent 1,030 requests that the design does not answer, and closed. The lock was still held 45 s later.
- **Cause.** A connection with 1,024 requests unanswered is paused, and so never reads its end. Only an output asked the kernel.
- **Fix.** Once its own requests have held a connection up for 5 s, the port probes it with a space, and drops it if it is broken. The lock is now free about 5 s after the close.
  One that has only closed its half stays. So does one that waits for a node that is behind, which will come to its last lines.
- **Test.** `TestAPausedConnectionClosesOnlyIfItsClientHasGone`, which fails without the fix.
- **Cost.** The lines that such a client sent beyond the bound are never read.
