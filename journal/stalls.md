# Stalls

**Problem.** At 380,000 operations a second on 2,400 connections, with values of mixed sizes, p99 was 45 ms on 12 cores, and should be 20. That load is now the case `mixed`.
Without pipelining it allows a mean latency of 6.3 ms, so a host that is slow for half a second builds a queue that lasts far longer.

A throwaway probe logged each turn and flush of over a few milliseconds, with the thread's CPU time, its switches and its page faults.

## Huge pages

After each collection a host collapsed all that its heap had grown by, in one call. On a virtual machine those calls took up to 1.2 s each, and 27 s in all across 12 hosts that
had 12 cores. They also delayed whatever else runs after a collection. One run each, on a shared machine:

| | p50 of reads | p99 | p99.9 |
| --- | --- | --- | --- |
| As it was | 1.5 ms | 348 ms | 492 ms |
| No huge pages | 1.0 ms | 31 ms | 143 ms |

Huge pages are worth [about 4%](store-speed.md), so they stay. They are now made one at a time, by a goroutine that rests 19 times as long as each took. The peer shares that code.
**The gain in p99 is not confirmed**: no later run held the rate at all.

| Machine | Build | Rate reached | p99 |
| --- | --- | --- | --- |
| Shared, very busy | Before, one run | 363k | 5.4 s |
| The same | Paced; with short scheduler slices; with `GOMAXPROCS=2`; with `GOGC=200` | 342k; 291k; 293k; 318k | 2.9 to 7.8 s |
| Idle, but a core stolen | Before pacing, with [the tail](log-tail.md) and without | 381k; 383k | 508 ms; 393 ms |
| Idle and slow: its headline was 230k | Paced with the tail; neither. Two runs each. | 295–304k; 287–298k | 2.6–3.3 s; 2.9–3.9 s |
| The same | Short slices; `GOMAXPROCS=2`; 8 cores | 308k; 288k; 205k | 3.1 s; 4.1 s; 6.6 s |

## What else the probe showed

| Cause | Size | Done |
| --- | --- | --- |
| Other threads, mostly the flush's, take a pinned loop's core | 1,400 times a second for each host, and 8% of its time | Nothing. Wider gaps between flushes had gained nothing before. |
| The loop sleeps in the middle of its steps, probably for the collector | About once in two seconds for each host, for 6 ms | Nothing. It remained with `GOMAXPROCS=2`. |
| Go preempts the locked loop thread, and hands it back | 0.14 ms on average, 2.5 ms at worst | Nothing |
| Flushes of over 8 ms | 4 to 9 a second in all | Nothing |
| Starting a checkpoint, growing a table, page faults | None stood out among the worst turns | |
