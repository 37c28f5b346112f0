# Slow readers made the proxy buffer gigabytes

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** 120 clients held 1,800 MiB.

**Cause.** A client with nothing unread always got one more reply of any size, and none was ever closed.

**Fix.** While the proxy is crowded, a reply to a read counts against the bound before it is kept, and a client that has left much unread for a second is closed. One with a recent write is not, since its library would resend.

**Test.** `TestACrowdedProxyCutsOffOnlySlowClientsThatHaveNotWritten`.
