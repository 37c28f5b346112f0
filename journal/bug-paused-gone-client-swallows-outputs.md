# A gone client with over 1,024 requests took an output's values without end

**Found by** an independent tester (a model). 300 confirmed jobs went to a connection that had closed 25 s before.

**Cause.** A paused connection never reads its end of stream.

**Fix.** As in [the fix for any gone client](bug-output-value-goes-to-gone-client.md), which asks the kernel and so needs no read. A FIN can also wait behind unread bytes, so a paused connection with such bytes is probed too.

**Test.** `TestAClientThatHasGoneAwaitsNothing` in `gateway/jsonport`, with 2,048 and 8 million requests.

**Cost.** A taker whose pipeline is deeper than the port reads waits for an acknowledgement between batches.
