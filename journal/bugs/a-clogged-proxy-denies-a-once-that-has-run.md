# A clogged proxy denied a `ONCE` that had run

**Found by** an independent tester (a model) of the clients.

**How it showed.** While 600 clients stalled within large requests, the retry of a large `ONCE` got `not run`, for as long as they stayed.

**Cause.** The proxy refused it without looking at the command, and closed no stalled client.

**Fix.** The refusal goes by the words that have come. While it is clogged, the proxy closes a client that is silent within a large request for 20 s.

**Test.** `TestUnfinishedRequestsAreBounded`.
