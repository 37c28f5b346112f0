# A write doubles if the proxy is killed or paused

Known since [the proxy was designed](../proxy.md). It is **open.**

**How it shows.** The library loses its connection, or times out, and sends a write again that has run. So it does with a pipeline that outlasts its timeout.

**Cause.** A resend has the same bytes as a new write, and the proxy's numbers begin only behind its own port. Only an id from the application can tell them apart.
Counting a pipeline's time from its first byte was not built: the protocol marks no first byte, so a connection that many callers share would run out of time.

**Test.** `TestAKilledProxyDoublesNoWrite` is expected to fail.
