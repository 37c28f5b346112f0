# Suspicions about restores and slow disks that did not show

A model ran each on one group of three of the store, on a busy machine.

| Suspicion | Run | Result |
| --- | --- | --- |
| A restore passes the memory budget. | 170 MB into `--memory 128`, and into `--memory 400` | The first exited with 3 and named the budget, with peaks of 109 MiB. The second completed, with 291 to 336 MiB. |
| With flushes of 1.2 s, a failover takes up to 21 s. | `INSTEP_FLUSH_DELAY=1.2s`, and a killed leader | The one run that was timed had a serving leader after 5.6 s. Four others, two of them of commit 262fd4c, had none some seconds after `up`. |
| A planned restart leaves outcomes unknown. | 14 restarts of 12 groups on three hosts, under 3,000 requests a second, at a load average near 80 | None in 179,000 operations, and the longest gap was 88 ms. A host that is [starved for a second](draining.md) gives them, restart or not. |
| A client loses its connection just after `up`. | Eight new clusters, each with a client that incremented for its first 3 s | No error and no close. |

On slow disks every write got "outcome unknown", for the minute that was tried. [The leader gives up](long-outages.md) on a write after a second, and that is now among the limits.

Not run: a leader that only some clients reach, a hung journal of the file system, and node-redis with a dead group.
