# Slow commits slow the removal of expired keys

**Found by** the audit's `TestExpiredKeysAreRemoved`, on a busy machine. It is **open.** It costs only time and memory, since no read sees an expired key.

**How it shows.** The manual promises about 25,000 keys a second. Five seconds after 100,000 had expired in an idle group, about 56,000 were gone at a load average of about 60, and 8,600 at one of over 200.

**Cause.** An idle leader removes 128 keys with an entry, and makes the next only when it has applied that. So the rate needs a commit every 5 ms.

**Not tried.** Letting such an entry remove more if more time has passed. That changes what replicas compute, and holds requests up for longer.

**Tests.** `TestExpiredKeysAreRemovedOnSlowDisks` adds 50 ms to each flush, and is expected to fail. `TestExpiredKeysAreRemoved` passes only where commits are quick. Both need `-long`.

## The set-up of `TestExpiredKeysAreRemoved`

It also failed in two ways that were no bugs.

- **Memory was no longer full,** 12 s after the last `OOM`. A host is full from 75% of its budget until it is under 73%, which is 3 MiB less. Queues and checkpoints count too, so the end of the writes can free that much. Which of them did was not measured. The test now takes up such room until the last second.
- **The keys expired before memory was full,** twice in six runs on three shared cores. They now last 90 s, not 30.

The keys, the budget, the 5 s and the count that must remain are as they were.
