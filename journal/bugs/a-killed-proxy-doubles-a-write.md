# A write doubled if the proxy was killed or paused

Known since [the proxy was designed](../proxy.md).

**How it showed.** With their defaults, go-redis, ioredis and both clients of redis-py each sent one `INCR`. The proxy was killed and started again, and each got 2.
After a pause, a resend that had waited in its socket was told `the command was not run`, though its first attempt had run.

**Cause.** A resend has the same bytes as a new write, and the proxy's numbers begin only behind its own port.
[A pipeline that outlasts its timeout](a-long-pipeline-is-resent-through-the-proxy.md) was a third way.

**A wrong guess.** Since a resend cannot be told from a new write, only ids seemed to help. But the proxy need not tell them apart: `outcome unknown` is true of both.
[A node cannot afford that](failover-doubles-increments.md) at each change of leader. A proxy is seldom interrupted, knows when it was, and is the one place to which its clients come back.

**Fix.** Before it sends a write without an id, the proxy notes the time in a cell of a mapped file, chosen by the write's hash. A stop in order removes the file.
A proxy that finds one makes suspects of the writes of its last seconds, and refuses those for 15 s. One that has stood still for its timeout does so too, if a client that was waiting has hung up.

A second tester (a model) then had 50 clients send their pipelines *during* a pause, and 40,000 of 50,000 increments ran twice. Those first attempts were in no cell, and only what was read within two ticks counted as old.
Now no write without an id runs for one timeout after a stall, or while long backlogs are still being met. By then a refusal has reset each connection that its client has closed: `TestNoWriteRunsThatWasSentDuringAPause`.

| Other way | Why not |
| --- | --- |
| Refuse every write for that time | Simpler, but each crash would add 15 s to the outage of all writes. |
| Refuse one repeat for each lost reply | Another caller's write could use up the refusal, and a pipeline is resent with its answered writes. |
| Give the first attempt's reply | A new write would be confirmed and lost. |
| Keep the hashes in the cluster, for other proxies | Not built. A proxy cannot know that another has died, so it would always have to refuse a write that equals one of another's. |

**Tests.** `TestNoLibraryDoublesAWriteWhenTheProxyIsKilled` runs the real libraries. `TestAWriteThatIsResentAfterAKillOfTheProxyDoesNotRunAgain` and `TestAWriteThatIsResentAfterAPauseOfTheProxyDoesNotRunAgain` also failed without the fix.
With a real pause of 2 s, redis-py with a timeout of 1 s got 2 for its one increment from the proxy of 0.5.0. It now gets `outcome unknown`, and the key has 1.

**Cost.** A checksum for each write, and 4 MiB of `/dev/shm`, which a killed proxy leaves behind. After an interruption, a counter that was in use takes no increment of the same amount without an id for 15 s.
At first a cell kept no hash, and a tester had 31% of all new writes refused after 14,000 a second. Now only a bucket of four that overflows suspects others.
`TestAllRecentWritesAreSuspectAndFewOthers` allows 1% at that rate. By calculation it is about 40% at 80,000 a second.

**Still open** for a resend that reaches a proxy without that file, as on another machine, and for a library that is set to wait over 15 s. `TestAProxyOnAnotherMachineDoublesNoWrite` and `TestALateResendAfterAKillOfTheProxyDoublesNoWrite` are expected to fail.
