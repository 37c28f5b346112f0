# Peers' notices held up a host's status

**Found by** the tests, on a busy machine.

**How it showed.** Four tests of seals failed once on a slow disk.

**Cause.** A sealed host flushed its seal for each notice, even a repeated one, under a lock that the status needed.

**Fix.** Only news is stored, and the status takes no lock.

**Test.** `TestARepeatedNoticeIsNotStoredAgainAndTheStatusWaitsForNone`.
