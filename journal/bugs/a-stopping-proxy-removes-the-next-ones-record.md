# A proxy that stopped removed the next one's record of writes

**Found by** an independent tester (a model) of the clients. No release has that record.

**How it showed.** The proxy got SIGTERM, and the next was started 0.2 s later. That one refused a new `INCR`, as if the first had been killed. When it was itself killed later, 2 to 19 increments ran twice, in 4 runs of 4.

**Cause.** A proxy that stops frees its port at once, and lives for 5 s more. Both used one file, which the first then removed.

**Fix.** Each proxy has a file of its own, which it locks. It watches the other files of its address. One that is removed is forgotten.
If one loses its lock, or its count of ticks stands still for `--timeout`, its writes become suspect. The tester's script then doubled none of 16,278, and the new `INCR` ran.

The lock is `fcntl`'s, which the kernel drops before it closes a dead process's sockets. It is looked at before each read is judged, so no resend comes first.

**Not built.** Removing the file when the stop begins. That is simpler, but a proxy that is killed while it stops would then double writes.

**Tests.** `TestAProxyThatStartsWhileTheLastStopsSuspectsNothingAndKeepsItsRecord`, `TestAProxyThatIsInterruptedWhileItStopsDoublesNoWrite` and `TestTheSuspectsOfAProxyThatStopsPassToTheNext`.

**Cost.** Two system calls for each read of a client, and 4 MiB more, while an earlier proxy lives.
