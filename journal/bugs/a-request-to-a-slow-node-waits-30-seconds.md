# A request to a slow node can wait 30 s

**Found by** a model that [read the manual against the project's goals](../exceptions.md#disagreements). It is **open,** and costs only time.

**How it shows.** A node does not answer one request, and goes on answering others. That request gets "outcome unknown" after 30 s. The promise is that a running node answers within 2 s.

**Cause.** The gateway gives up 1.5 s after the node's last answer to anybody, and at the latest 30 s after the request came.

**Not tried.** A deadline of 2 s for each request. It would make writes unknown that only wait in a long queue, and would succeed.

**Test.** `TestARequestToASlowNodeIsAnsweredWithinTwoSeconds` in `gateway/redis` is expected to fail. It has a scripted node and clock.
