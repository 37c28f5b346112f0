# A batch job got other clients' increments refused

**Found by** an independent reviewer (a model), in [the guard against redis-py's resends](redis-py-resends-a-pipeline-at-its-timeout.md). No release has it.

**How it showed.** A long pipeline began with `INCR hits`. While it ran, and for a minute after its Ctrl-C, a new connection's lone `INCR hits` got `outcome unknown`.

**Cause.** The guard went by the first write alone. Its error also gave a wrong reason.

**Fix.** A resend is long too, so the write is refused only if it comes among 2 KiB or more. The library may send it apart from what follows, so with less the proxy waits 0.1 s for more. The error says that it may be a resend.

**Tests.** `TestAShortPipelineThatBeginsAsALongOneDidIsNoResend` and `TestAResendIsRefusedThoughItsFirstWriteComesByItself`.
The resend in `TestALongPipelineOfRedisPyMayBeResentLateAfterAKillOfTheProxy` had two commands, and is now long.

**Cost.** Such a lone write takes 0.1 s longer. Another long pipeline that begins with the same write is still refused. So is a first write that follows 2 KiB of reads, as a second tester (a model) found.
That tester also judged the changed test less strict: a resend of under 2 KiB is no longer refused, which is the new rule.
