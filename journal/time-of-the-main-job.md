# The main job's time, beside the hardware's limit

**Question.** Where does the main job's time go, and how far is it from the least that the hardware needs? This is the first such table, of commit d59733c8.

**It is not of the full size.** No cluster was at hand, so 20 machines were loopback addresses of one virtual AMD EPYC, with **one disk for all**. Other tests ran on 8 other cores, and used that disk too.

| | The job | This run |
| --- | --- | --- |
| Groups and load | 120 of 5; 80,000 writes and 300,000 reads a second, recorded and checked | The same |
| Keys | 50 million | **15 million**, which took up to 42 of the 45 GB of disk that there were, and 41 GB of memory |
| Machines | [40 of 4 cores](target-runs.md) | **20, sharing 18 cores.** The load had 6 more. |
| Hold | 10 minutes | **5 minutes** |

## The table

Times are seconds from the end of the phase before until that part of the machines had finished. Shares are percent of the servers' 18 cores, up to the 90% mark, and for the load over its whole hold. They come from two instruments, so they add up to 99 to 103.

| Phase | Limit | 50% | 90% | Last | Over the limit | Computing | Sending, receiving | Disk, in the kernel | Waiting for the disk | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | Under 0.01 | 0.9 | 1.2 | 1.3 | Over 100 | 87 | 4 | 6 | 1 | 4 |
| Preload | 5.6 | 56 | 57 | 57 | **10** | 57 | 4 | 6 | 32 | 1 |
| The verdict catches up | 0 | 1.1 | 1.5 | 1.6 | | 19 | 4 | 1 | 4 | 72 |
| Steady load, 300 s | 3.5 cores | | | 16.2 cores | **4.6** | 60 | 24 | 5 | 2 | 8 |
| Restart, after killing all | 4.2 | 10.6 | 18.5 | 28.5 | **6.8** | 57 | 4 | 7 | 35 | 0 |
| The verdict catches up again | 0.9 | 45 | 54 | 61 | **68** | 66 | 3 | 5 | 25 | 1 |

Without the hold, the phases took 150 s, where the limit is 11. No answer of 114 million was wrong, and 4.2 million keys read back. The verdict was `pass` with no gap, at most 2.8 s behind in the hold, with five invariants sampled.
The outcome was unknown for 47 requests of the hold, and for 40,032 of the preload.

| Single requests, ms | Limit | Median | Slowest 1% | Median over the limit |
| --- | --- | --- | --- | --- |
| Read | 0.15 | 7.5 | 160 | 50 |
| Write | 0.85 | 9.9 | 164 | 12 |
| Both, inside the hosts: the 50%, 90% and last machine | | 5.6, 5.9, 6.6 | 147, 156, 167 | |

In the hold, a host's loop ran for 47% of the time, **waited for a core for 39%**, and slept for the rest. A trace of 2 s had it asleep for 15%: 7 points until a peer wrote, 5 until a client did, 2 on timers, 1 on locks, and under 1 until a flush ended.
In the preload it ran for 18%, waited for a core for 22%, and had a flush under way for 97%.

| Then 10 s of | Served | Read p50, p99, ms | Idle cores | Of those, waiting for the disk | The verdict's lag, s |
| --- | --- | --- | --- | --- | --- |
| 570,000 | All | 11, 40 | 1.2 | 0.2 | 2.4 |
| 760,000 | All | 19, 104 | 0.5 | 0.1 | 3.0 |
| 1,140,000 | **973,000** | 1,008, 2,720 | 6.1 | 5.9 | 3.4 |

So it stopped holding between two and three times the target, on the disk. Ten seconds do not show that a rate lasts.

## How the limits were counted

A small C program measured these before and after the run. The limits take the better figure. Before the run, another test was still on two of its cores.

| | Before, after |
| --- | --- |
| Direct writes and reads of 1 MiB, by 20 threads, over 4 and then 8 GB | 1.6, 1.3 GB/s; 2.1, 1.8 GB/s |
| Median durable write of 8 KiB: alone; with 20 writers | 0.10, 0.12 ms; 0.70, 0.72 ms |
| CPU of a receive and a send on loopback: 100 bytes on 2,000 connections; for each byte in bulk | 8.2, 9.9 µs; 0.29, 0.25 ns |
| A lone round trip | 108, 76 µs |
| Touching 120 bytes at a random place in 1 GiB; first touch of memory | 0.25, 0.31 µs; 0.50, 0.55 s/GB |

The data is 15 million × 120 bytes × 5 = 9.0 GB. Checking is counted as doing each table's work once more, so these limits are low for any store that replays a design.

- **Start:** a few flushes and round trips. Starting a process was not measured.
- **Preload:** 9.0 GB ÷ 1.6 GB/s = 5.6 s. The cores need less: 75 million × 0.25 µs, and 9.0 GB × (0.25 + 0.50) s, are 26 s. Twice that on 18 cores is 2.9 s. The check could end with it.
- **Steady load:** 380,000 × 8.2 µs = 3.1 cores, and 2 × (300,000 + 5 × 80,000) × 0.25 µs = 0.35. Messages between peers count as batched to nothing. So 18 cores could serve 2.0 million a second.
- **A request:** two round trips, and for a write one flush among 20. No store could reach this limit and that of the cores at once.
- **Restart:** 9.0 GB ÷ 2.1 GB/s = 4.2 s. The checkers need one copy of each group, 1.8 GB, which is 0.9 s.

## Why the last were last

| Phase | Cause |
| --- | --- |
| Start, and the first catching up | The tail is under 0.5 s. At the start the checkers' workers took 11 of the 18 cores. |
| Preload | No tail: the machines' work was equal within 1%, and all waited for the same disk. After 15 s its mean write went from about 1 ms to 9–23, and the rate from 500,000 keys a second to as few as 92,000. |
| Steady load | The worst median is more work: that machine had 30,000 requests a second, and the middle one 18,000. The slowest 1% is the same everywhere, and goes with the disk. All 33 seconds with a p99 over 100 ms fell in 110 s in which its mean write took 0.6 to 1.4 ms, against 0.2 to 0.6. The median second's p99 was 33 ms. |
| Restart | Waiting for others. Each host had 360 to 400 MB of log. After 18 s the last four had read 400 to 560 MB, and the rest 930 to 1,200. Hosts that were up sent their logs to the keepers, who wrote 14 GB in 20 s, and the disk's reads fell from 2.3 GB/s to 0.2–0.6. |
| The second catching up | Repeated work. Stand-ins started 25 times, and at the end 37 workers ran for 20 shares. The last three machines' workers had used 26 s of CPU, and the others 5 to 27. What else held them was not measured. |

Why the disk has slow spells was not found. It is virtual, and may be throttled.

## What stands between this and twice the limit

- **Preload: bytes, and then CPU.** For 9 GB of data, hosts wrote 17.7 GB of log and checkpoints, keepers 27.9, and the replay 2.9. Of that, 36 GB reached the disk, which is 22 s at its best, and 19 GB were read from it.
  The processes took 700 s of CPU, or 39 s of all cores: hosts 55%, replay 28%, keepers 15%. To get to 11 s, the bytes must halve and the CPU fall to under a third.
- **Steady load: CPU, 16.2 cores where 7 are the aim.** The loops' sockets take 4.1, near the limit's 3.1. The replay takes 3.9, steps 2.0, the rest of the loops 3.2, the hosts' other threads 1.4, and keepers 1.3.
  Without replay and keepers it would still be 11. I infer that the median is mostly the wait for a core, at each hop. Keepers also wrote 210 MB/s, beside 65 of log and 76 of checkpoints, for 48 of data.
- **Restart: copying competes with recovery.** Keepers wrote 35 GB until the verdict had caught up, though the hosts kept only 7.7 GB of log. Why so much was not found. Disk use rose from 26 to 42 GB.
  Three keepers warned once that they could not keep a copy, since removing its `states` gave "directory not empty". No gap followed.
- **The verdict after it: at least 690 s of the replay's CPU,** or 38 s of all cores. A fifth of it is each worker compiling the design for itself.

A disk for each machine would change every figure that waits for this one. The bytes and the CPU would remain. A real network was not measured.

## The other runs

| Run | Result |
| --- | --- |
| The same again, with a hold of 60 s and no `perf` | The disk had no long slow spell. The preload took 38 s with no core idle, and the verdict 2.6, 7.5 and 8.2 s more. Read p50 and p99 were 6.2 and 56 ms, and a write's 8.6 and 58. |
| 50 million keys, with no disk budget | Stopped for lack of time after 70 s, at 19.7 million keys and 32 GB, in a slow spell like the table's. Its log and checkpoints alone would be up to 60 GB. |
| 20 million keys, with `copies/` a link into memory | Given up after 4 minutes of the hold, with read p50 27 ms and the verdict 78 s behind. Hosts cannot write digests through such a link, and warn that keepers will fetch whole checkpoints. So it does not measure the usual setup. |
| 10, 20 and 40 machines, with a million keys for 8 s | Read p50 was 5.2, 6.2 and 17 ms, and p99 34, 50 and 166. Twenty were chosen, so that the 90% mark is not the last but one. |

## To repeat it

`plan.toml` has `groups = 120`, a password, `retain_mib = 128`, `disk_mib = 1450`, `repair_after = "0s"`, and machines `m1` to `m20` at 127.1.0.1 and up. Each machine gets four neighbouring cores of the 18, overlapping evenly, and the load gets the other six.

```sh
instep plan designs/kv plan.toml --unchecked --dir P      # then copy P to m1 ... m20
perf record -k CLOCK_MONOTONIC -C CORES -g -F 29 &
taskset -c FOUR mI/bin/node run --dir mI --machine mI --found &
instep load --dir P --keys 15000000 --threads 6 --json --preload --duration 0
instep load --dir P --keys 15000000 --threads 6 --json --detail --connections 2000 --rate 380000 --warm 3s --duration 300s
```

Wait for the verdict after each load. The higher rates add `--no-read-back`. For the restart, send SIGKILL to every process, and run the machines without `--found`. The page cache was not dropped.

- **Finished** means: `/readyz` answers 200; `instep_requests_total` has its last value; or the machine's report in `verdicts/` has an `until` past the end of the phase before.
- **Every 0.5 to 2 s** a script read each host's `/metrics`, each process's `stat`, `io` and threads' `schedstat`, `/proc/stat`, and the disk's `stat`. The hosts' percentiles are interpolated in buckets that double.
- **Shares** are `perf`'s samples by kernel stack: sockets and `epoll` are sending, the file system and block layer are disk, and the rest is computing. Waiting is `iowait` and `idle` of `/proc/stat`. The start has only about 500 samples.
- **Sleep** is from `sched_switch` to `sched_waking` of the loops' threads, by the waker's stack and process.
