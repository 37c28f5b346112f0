# The log's tail

**Problem.** Each turn wrote its block with a system call, so that a kill would leave no gap. A lone read paid for three of those. With large values the kernel also
allocated, filled, wrote back and evicted a page of its cache for every page of log. The peer writes once for each flush, with `O_DIRECT`. [A prototype](where-the-time-goes.md)
that kept blocks on tmpfs gained about 8% with 4 KiB values, but could not recover.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Shape | Two buffers that swap at each flush. Each is one aligned write that nothing changes meanwhile, and is only as large as a flush. | A ring. It wraps, shares its last page with the running write, and in time touches all its memory, in each of 600 processes. |
| How readers find blocks | The reader asks the tail when its segment has no next block. A block's sum depends on its place, so a tail of another history adds nothing. | Copying the tail over the segment first, which would spoil a disk that was restored from a copy. A link in the data folder, which tools that copy folders would meet. |
| Flushed blocks | They leave the index at once. | Serving them too would hide rot from the scrub and from recovery. |
| The flush | A direct write and `fdatasync`, so that a file system without `O_DIRECT` takes the same path | `O_DSYNC` would save a call, and a second command on disks with forced unit access. The disks here have none, so it was not tried. |
| A full buffer | The loop waits for the running flush, and writes. | A cached write beside the running direct one: both cover the same page. |

Checkpoints and zeros are written directly too. Blocks are built in the buffer, which saves a copy.

## Numbers

Paired closed loops on two 32-core virtual machines, `--retain 256`, one start each. The first lost about a core to its hypervisor, and the second was slow.
The second run also has [paced huge pages](stalls.md), and steps that take a batch on both sides. Brackets are two standard errors.

| Case | Figure | Against the old log, first run | Second run | Against the peer, first run | Second run |
| --- | --- | --- | --- | --- | --- |
| Headline | Rate | 0.92 (0.81–1.04) | 1.00 (0.95–1.05) | 0.99 (0.87–1.12) | 0.96 (0.87–1.05) |
| | CPU for each | 1.09 (0.96–1.24) | 0.99 (0.95–1.04) | 1.11 (0.97–1.26) | 1.16 (1.06–1.27) |
| 4 KiB values | Rate | 1.05 (0.70–1.56) | 1.14 (0.93–1.39) | 1.38 (0.82–2.30) | 0.89 (0.75–1.04) |
| | CPU for each | 0.85 (0.68–1.08) | 0.86 (0.78–0.95) | 0.50 (0.28–0.91) | 0.95 (0.83–1.10) |
| | p99 | 0.73 (0.35–1.49) | 0.85 (0.68–1.06) | 1.88 (0.88–4.03) | 3.66 (3.20–4.18) |
| One client | Read p50 | 0.96 (0.90–1.03) | 0.92 (0.88–0.97) | 1.04 (0.97–1.12) | 1.06 (1.00–1.12) |
| | Write p50 | 0.98 (0.93–1.04) | 0.93 (0.88–0.98) | 0.94 (0.89–1.00) | 0.90 (0.86–0.95) |

It is kept for the CPU of large values and for a lone client's latency. The headline did not gain.

## What it costs

- A reboot or a new container loses the last unflushed events for certain, where the kernel might have written them. The verdict already had a gap there.
- A host whose disk hangs stops running after up to 32 MiB of recording. It used to go on filling the page cache.
- A follower of the log reads from the disk, and not from the cache. That was not measured.

## Mistakes

- If every node of a host had lost its checkpoints, recovery began at the last segment, and dropped a tail that belonged to the one before. The simulator found it at its 115th seed.
- Recovery deletes old recordings if the tail does not fit. It did so too when a *flush* said `ENOSPC`, as on a thin volume, and could then have armed the witness. The audit's loop device showed that.

## What remains

Shares of the hosts' CPU, from one profile each on a busy machine, before batches:

| | Sends | Receives and polling | Steps | Flushes | Checkpoints and tidying |
| --- | --- | --- | --- | --- | --- |
| Headline | 50% | 14% | 16% | 5% | 2% |
| 4 KiB values | 36% | 10% | 19% | 3% | 7% |

Hashing events twice and digesting outputs were under 0.5% each, so they do not explain the 7% that the headline lost since 0.2.0. That loss was not traced.
Sockets are two thirds of the headline, and the peer uses the same ones. A ratio of 1.25 would need more than half of all the rest to go.
With 4 KiB values the store used only about 5 of its 8 cores, at a p99 of 185 ms against the peer's 49. It is waiting, probably for the disk, and that was not traced either.

## When the disk is the limit

The audit saw elections under heavy writes on a busy disk. Each of a host's groups may have 4 MiB on its way, so 40 groups fill the 32 MiB tail. The loop
then waits for the disk, and sends no heartbeat. The page cache had hidden this.

To repeat it, a scratch build slept 10 ns for each byte that it flushed, which is a disk of 100 MB/s. Five hosts held 40 groups, and 160 connections kept 64 writes of 16 KB
in flight each, for 8 s. The machine was busy, and each row is one run unless it says otherwise.

| Host | Writes a second | Elections | Unknown outcomes | p99, s |
| --- | --- | --- | --- | --- |
| Takes every request at once | 4,338 | 329 | 12,150 | 10.2 |
| Holds requests while 4 MiB are recorded for the next flush | 6,159 | 106 | 4,571 | 9.4 |
| Also counts those that no step has taken yet | 6,275 | 91 | 3,091 | 8.5 |
| Also loses large messages at 24 MiB | 5,093 | 0 | 10,250 | 8.5 |
| Holds at 2 MiB, and loses at 16 | 6,540 | 0 | 0 | 2.4 |
| **Holds at 2 MiB, and loses at 24**, two runs | 6,352; 6,375 | 0 | 0 | 2.5; 2.4 |

Holding requests cannot be enough alone. A majority sets the pace, so nothing slows the traffic to the other two hosts. Losing messages keeps the
leaders, but a follower that has lost entries is slow to get back in step, so it is the last resort.
The price is that a host's clients get about 2 MiB for each flush, which is 20 MB/s on a disk that takes 100 ms whatever the size.

Paired against the code before, with one start of 6 rounds, the rate was 1.03 (0.97–1.09) pipelined, 1.00 (0.90–1.11) on one group, and 0.93 (0.72–1.20) with 4 KiB values.
The pipelined run was stopped before its keys were read back.

## Real power cuts

Five machines of 2 cores ran six groups in each layout at once, for 125 s, under 11,000 requests a second each. The power was cut six times: of one machine, of two, and four times of all five,
once with the disks held to 300 operations a second. Shared memory was cleared each time. Both histories were linearizable, and of 2.75 million answers and 90,000 keys that were read back, none was wrong.

The same machines then ran under a real cgroup of 900 MiB, with writes of 4 KB until the store was full. Each of the two hosts took 450 MiB as its budget, writes got `OOM`, and the kernel killed nothing.
A host also ran on ramfs, which has no `O_DIRECT`.

**An old copy that is not old.** The audit once saw a host boot `intact` on an old copy of its disk. The first guess was that the tail keeps the last flush. It does not: a test of that failed.
It keeps a flush that is still running. So a host that is killed between a flush's write and its end has a newer disk than the copy, and yet loses nothing with the copy. The simulator now shows that case.
