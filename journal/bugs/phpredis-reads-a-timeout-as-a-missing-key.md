# phpredis took a read that timed out for a missing key

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Through the proxy, `get` returned `false` for a key that exists. So did a `set` with `nx` that then took effect.

**Cause.** phpredis returns `false` for the code `ERR`, and throws only at others.

**Fix.** The proxy gives a client that names no library `UNAVAILABLE` for a read that failed for a passing reason, and for a write that the proxy did not run. While a group is down, that is all but the writes that were under way.
A client that says that it is phpredis also gets `UNKNOWN` for an unknown outcome, and `UNAVAILABLE` for a locked payer.

**Still open** for a write of unknown outcome, if the client has not said so. The manual of 0.5.0 says that any error but `ERR outcome unknown` means no effect, so with another code a program that follows it would pay twice.
phpredis sends nothing before its first command, so one reply must serve both. These were tried on 5.3.7, with a mock server:

| Reply | phpredis | Other clients without a name |
| --- | --- | --- |
| `ERR outcome unknown`, also 5,000 bytes long, or followed by a close | `false` | Right |
| Another code, or `ERR AUTH`, which its source excepts | Throws | Take it for no effect |
| An error of RESP3, or a close with no reply | Throws | A broken connection, at which redis-rb resends the write |

Holding the reply until the outcome is known fails in the same way: redis-rb resends after 1 s. A locked payer's error keeps its code too, since that manual has programs retry at it.
Without the proxy no code helps: by its source, `RedisCluster` throws only at `CLUSTERDOWN`, which says that a write never runs, and makes others resend a pipeline.

**Tests.** `TestPHPRedisGetsCodesAtWhichItThrows`, `TestAReadIsNotResentBehindALaterWrite` and `TestRandomFaults`. `TestPHPRedisThrowsAtAWriteOfUnknownOutcome` is expected to fail.
