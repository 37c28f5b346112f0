# Log segments at high rates

**Problem.** With pipelining or 4 KiB values the store did 0.6 and 0.4 times the peer's closed loop. Profiles had 22 to 25% of
all CPU in allocating page cache for the zeros of new segments, and 14% in collapsing huge pages. [Zeros](log-writes.md) had been chosen from flushes of 16 KB.

**What the disk can do.** `fio`, 200 KB and an `fdatasync`, on the 32-core virtual machine:

| Writing | GB/s |
| --- | --- |
| Appending | 1.6 |
| Into allocated space | 1.69 |
| The same with `O_DIRECT` | 1.44 |
| Over old data | 2.63 |
| The same with `O_DIRECT` | 2.5 |

So the peer's advantage was that it reuses its few segments, and not that it bypasses the cache.

## Steps

Closed loop, 120 groups on 8 cores, single runs:

| Change | Pipelined | 4 KiB values |
| --- | --- | --- |
| Before | 4.24M | 151k |
| Finished files leave the page cache; zeros only while flushes are under 64 KiB | 5.31M | 199k |
| Large values are overwritten in place | | 268k |
| Old segments are written over | | 308k |

`O_DIRECT` was not built. An event must reach the kernel before its outputs leave, so the loop would wait for the disk in every iteration.

## What reuse has to get right

- An old block must never pass for a new one. Each block's sum is seeded with the one before, so it cannot.
- A reader told a torn block from a damaged one by the zeros after it. A reused segment's header says `Reused`, and each write pads to the end of its page.
  That also spares the kernel from reading the page first.
- The file is renamed, and the folder flushed, before its header is blanked, and again before it gets its new number.
- The audit then found that a nearly full disk could delete a segment before the next one's header was flushed. A power cut there left no log. That was as old as retention itself.

## The price

Reuse begins only when a host has written its whole retention, 2 GiB by default. Until then it writes to new space, which is a third slower
here and slower still on a thin virtual disk. The peer keeps no recording, and reuses segments from its first second.

## Smaller decisions

| Change | Numbers | Kept |
| --- | --- | --- |
| The next segment is made at a random point of the current one | 600 processes under an even load all wrote their zeros at once: p99 about 500 ms, against the floor's 100 | Yes |
| Checkpoints take evenly spaced turns | They had come in bursts | Yes |
| The flush thread asks for a 100 µs scheduler slice | A flush on a busy core, 1.3 ms to 1.07 | Yes |
| `sched_yield` after starting a flush; a slice for the loop; flush gaps of 0 or 1 ms | No gain | No |
| A least turn of 300 or 600 µs for a pinned loop | Headline closed loop 800k to 715k and 600k | No |
