# One client's `TIME` let another's read see the write behind it

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Through the proxy, `GET k` gave the value of the `SET` that followed it.

**Cause.** The proxy resent the read at [a relayed `CLUSTERDOWN`](a-relayed-time-makes-the-proxy-resend-a-write.md).

**Fix.** The same.

**Test.** `TestARelayPassesOnNoRefusalThatPromisesABar`.
