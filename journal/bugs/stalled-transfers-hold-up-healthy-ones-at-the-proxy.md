# Transfers to a group that was down held up those to healthy groups

**Found by** an independent tester (a model) of the clients.

**How it showed.** With 100 stalled clients, another made 2 transfers in 12 s, against 551.

**Cause.** Past 32 lanes, a transfer shared one with any other.

**Fix.** It shares only with those that wait for the same group.

**Test.** `TestStalledTransfersHoldUpNoneToAnotherGroup`.
