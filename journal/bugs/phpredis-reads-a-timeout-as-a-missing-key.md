# phpredis took a read that timed out for a missing key

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Through the proxy, `get` returned `false` for a key that exists. So did a `set` with `nx` that then took effect.

**Cause.** phpredis returns `false` for the code `ERR`, and throws only at others.

**Fix.** The proxy gives a client that names no library `UNAVAILABLE` for a read that failed for a passing reason.

**Still open** for writes. The manual of 0.5.0 says that any error but `ERR outcome unknown` means no effect. With another code, a program that follows it would pay twice, and nothing tells it from phpredis.

**Test.** `TestAReadIsNotResentBehindALaterWrite` and `TestRandomFaults`. `TestPHPRedisThrowsAtAWriteOfUnknownOutcome` is expected to fail.
