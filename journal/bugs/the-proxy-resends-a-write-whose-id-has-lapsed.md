# The proxy resent a write whose id had ended

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** One `FCALL once` with a lifetime of 1 s applied twice.

**Cause.** Every lifetime but 0 counted as safe to resend.

**Fix.** A lifetime in seconds must outlast the proxy's timeout by 30 s, which is the longest that a gateway waits for its node. Otherwise a write in doubt gets `outcome unknown`.

**Test.** `TestACallIsResentOnlyIfThatCannotDoubleIt`.
