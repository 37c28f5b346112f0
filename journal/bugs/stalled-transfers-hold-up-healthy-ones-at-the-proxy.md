# Transfers to a group that was down held up those to healthy groups

**Found by** an independent tester (a model) of the clients.

**How it showed.** With 100 stalled clients, another made 2 transfers in 12 s, against 551.

**Cause.** Past 32 lanes, a transfer shared one with any other.

**Fix.** It shares only with those that wait for the same group.

The first try let a stalled transfer take any idle lane, so lanes grew without bound. With it, one run made 554 healthy transfers in 12 s. Another, on a machine with a load of about 400, made none, for a cause that was not traced.

**Test.** `TestStalledTransfersHoldUpNoneToAnotherGroup`.
