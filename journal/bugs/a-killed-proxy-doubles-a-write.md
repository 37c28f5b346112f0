# A write doubles if the proxy is killed or paused

Known since [the proxy was designed](../proxy.md). It is **open.**

**How it shows.** The library loses its connection, or times out, and sends a write again that has run.

**Cause.** A resend has the same bytes as a new write, and the proxy's numbers begin only behind its own port. Only an id from the application can tell them apart.
[A pipeline that outlasts its timeout](a-long-pipeline-is-resent-through-the-proxy.md) was a third way, and is fixed.

**Test.** `TestAKilledProxyDoublesNoWrite` is expected to fail.
