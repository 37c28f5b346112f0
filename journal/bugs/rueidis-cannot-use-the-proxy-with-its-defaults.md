# The manual said that rueidis needs no setting for the proxy

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** It failed to connect, with a clear error.

**Cause.** The proxy refuses `CLIENT TRACKING`: a cache that is never invalidated would give stale values.

**Fix.** The manual names `DisableCache`. The refusal stays.

**Test.** None: only the manual changed.
