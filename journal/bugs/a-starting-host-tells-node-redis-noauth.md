# A starting host told node-redis `NOAUTH`

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** A repeated deposit got `NOAUTH` with the right password, so the application gave up on it.

**Cause.** The login got `LOADING`, and the commands that were sent behind it got the usual error.

**Fix.** The host closes the connection after that refusal. The manual's tables have `LOADING`.

**Test.** `TestAHostThatTakesNoPasswordYetDoesNotAskForOne`.
