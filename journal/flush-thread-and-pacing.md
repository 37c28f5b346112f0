# Waking the flush, and pacing

The target's groups are thin, so wake-ups cost more than steps. The case measured here is 10 groups of 5
processes at 31,700 operations a second, a twelfth of the target, on a machine busy with other work. Cores are
`perf stat` over 3 s.

## Pacing

With no pacing each request wakes the leader and its followers. A sleep after each iteration that took requests gave:

| Pace | Cores | Read p50, p99, ms | Write p50, p99, ms |
| --- | --- | --- | --- |
| none | 6.1 | 0.5, 6.5 | 3.0, 11.3 |
| 2 ms | 4.0 | 3.5, 7.1 | 4.0, 9.0 |
| 5 ms | 2.8 | 8.0, 11.8 | 8.1, 13.7 |

With 120 groups in 5 hosts at 120,000 a second, two runs each: 3.5 and 4.3 cores unpaced, 2.4 and 2.7 at 1 ms,
2.1 and 2.2 at 2 ms, where p99 reached 16 and 24 ms.

Pacing is off by default. It would divide the rate of any client that waits for its replies, and no rule was found
that tells such clients from independent arrivals. None was built. A saturated host batches without it.

A later rule, which paces a host only while it queues for a core, became the default. See [store-speed.md](store-speed.md).

## The flush thread

Each flush first ran in a new goroutine. At a 5 ms pace the profile had 19% in Go's scheduler and 4% in starting
goroutines, beside 23% in `fdatasync`. One thread that sleeps on a futex, and gives up its scheduler slot before
each blocking call, took 2.12 and 2.23 cores to 1.78 and 1.74 in alternating runs. Later, alternating with the I/O
floor at the same interval, it used 2.30 and 2.00 cores to the floor's 1.45 and 1.49.

## A wrong guess

Five idle hosts of 120 nodes used 0.29 cores. Rounding timers so that groups beat together was expected to halve that.
It gave 0.28: most of the time was the Go runtime's monitor thread, which the network layer then dealt with.
