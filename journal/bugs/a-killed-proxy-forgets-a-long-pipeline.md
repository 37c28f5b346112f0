# A killed proxy forgot the early writes of a long pipeline

**Found by** a reader of the code (a model). It is a hole in [the record of recent writes](a-killed-proxy-doubles-a-write.md), which no release has.

**How it showed.** redis-py 7.4, with its defaults, sent one pipeline of `INCR`s for different keys. The proxy was killed and started again.

| Pipeline | Before | After |
| --- | --- | --- |
| 20,000 over a link of 40 kB/s, killed after 11 s | 4,944 were answered with 2 | All got `outcome unknown`, and no sampled key had 2 |
| 1,500,000 on loopback, killed after 9 s | 11 of 5,000 sampled keys had 2, and the client still hung after 80 s | The same, within 57 s |

**Causes.** The record reached back 6 to 8 s, and a resend begins at the first command. A long resend also outlasts the 15 s of suspicion.
And its errors passed the 32 MiB that a client may leave unread, so the proxy stopped reading a client that reads only once it has written all.

**Fix.** While a client is held up, within a command or by replies that it does not take, the record reaches back to before the start of its pipeline.
A pipeline that has met a suspect, and goes on for 2 s or past the suspicion, is refused to its end, as [go-redis's long ones](a-long-pipeline-is-resent-through-the-proxy.md) are.
A tester (a model) saw such a pipeline double whole on a busy machine, most likely since redis-py took over 15 s to pack it again. So the record also has the first writes of up to 64 of its long pipelines, by which [their resends are known](redis-py-resends-a-pipeline-at-its-timeout.md) for a minute: `TestALongPipelineOfRedisPyMayBeResentLateAfterAKillOfTheProxy`.

| Other way | Why not |
| --- | --- |
| Take every client that sends long pieces to be within a pipeline | One that sends batch after batch would fill the record, and each kill would stop all writes without ids for 15 s. |
| Keep writes suspect while a resend goes on | A client that always seems to go on would keep them so for good. Holding its errors back until it is silent ends that. |

**Tests.** `TestALongPipelineThatIsResentAfterAKillOfTheProxyDoesNotRunAgain`, `TestALongPipelineIsRememberedWhileItsRepliesAreUnread` and `TestALongResendIsReadThoughItsRepliesAreNot`.

**Cost.** While any client is in a long pipeline, or stuck in one, the record holds all writes since. A kill then refuses more new writes by chance.

**Still open.** Nothing marks a pipeline's end. A sender so slow that it rests between commands, with few replies unread, has the bytes of a client that sends many short pipelines.
A first form of the test left 250 ms between pieces, some of which ended with a command, and 37 of 100 writes ran twice. It now leaves 60 ms, since a silence of 100 ms between two commands ends a resend.
`TestAPipelineWithPausesDoesNotRunAgainAfterAKillOfTheProxy` has the 250 ms, and is expected to fail.
