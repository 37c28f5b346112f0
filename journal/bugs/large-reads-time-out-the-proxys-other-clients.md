# Through the proxy, one pipeline of large reads times out other clients

**Found by** a tester, whose pipeline read gigabytes.

**How it shows.** Other clients of that group and that proxy get errors after 1.5 s, and `outcome unknown` for writes. No answer is wrong.

**Cause.** The proxy guesses a reply's size from the client's and the slot's last ones. After small ones, it puts up to 256 reads in the [lane](../proxy.md#lanes) for small commands.
A node answers a connection in order, so all that others send by that lane waits for those replies.

**Fix.** Once another client has waited for 100 ms behind such reads, the lane drops its link, as in a failover, and gives the reads back to their client, which now paces them.
A read that a write of its own client follows on that link then gets `read interrupted`.
Giving each client a share of a lane cured this, but [timed out ordinary pipelines](../proxy.md#why-shares-were-reverted), and was reverted.

**Test.** `TestUnexpectedlyLargeRepliesTimeOutNoOtherClient` in `ops/proxy` shows it. Its node is a model, which takes 20 ms for each large reply.
