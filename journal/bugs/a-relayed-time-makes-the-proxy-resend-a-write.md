# One client's `TIME` made the proxy resend another's write

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** An increment without a lasting id applied twice.

**Cause.** A follower passed on the deposed leader's `CLUSTERDOWN`, which promises that nothing later on the connection runs. That held only of the relay's connection.

**Fix.** The relay turns every code at which clients resend into `ERR read interrupted`.

**Test.** `TestARelayPassesOnNoRefusalThatPromisesABar`.
