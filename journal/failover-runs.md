# Measuring failover and sick machines

## On one machine

Two requests for separate machines were refused, so the first runs were in 14 network namespaces of one machine of 32 cores: ten servers, three loads and `instep judge`.
A program between them added delay and loss, since the kernel had no `netem`. Each run had 10 groups of five, 100,000 keys and 9,500 operations a second.
Other work kept the load average between 60 and 260, so **the latencies say little**. A slow disk was a restart with `INSTEP_FLUSH_DELAY=90ms`, which itself moves the lead.
`judge` passed in every run, and no answer was wrong.

| Run, in order | Calm read p99, ms | Killed: median of 3 gaps, ms | Silent, ms | Four sick machines: read p99, ms | No clients: gap, ms | 20 ms round trips: read p50, ms | Increments: write p99, ms | A zone cut off: longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Advice without quick elections, `host`; no delay was added | 8 | 518 | 560 | 8 | 1,016 | | 117 | 1,024 |
| With quick elections, `node` | 33 | 38 | 335 | 37 | 1,024 | 74 | 84 | 1,027 |
| 0.2.0, `node` | 287 | 596 | 477 | 1,704 | 20,446 | 59 | 270 | 14,642 |
| 0.2.0, `host` | 52 | 529 | 452 | 2,327 | 20,477 | 58 | 20 | 14,373 |
| With tolerance for noise, `node`; load average over 140 | 141 | 213 | 417 | 227 | 1,031 | 47 | 86 | 1,006 |
| The same, `host` | 360 | 283 | 481 | 451 | 1,598 | 48 | 90 | 1,011 |

In the last two runs the noise hid the slow disks, so their machines led again. In the last, the machine with 120 ms of delay also seemed to recover, and led for 1.7 s. Noise now excuses no host that is already sick.

Release 0.2.0 did not hand the lead to a first node with 1 s flushes in these runs, because under writes that node never keeps up. It does so under reads alone.
Nor did it in a partial partition, where that needs the new leader to be the one peer that the first node reaches. The simulator's scene arranges that.

Ten minutes without faults, at 15,000 operations a second:

| | Load average | Changes of term: `node`, `host` |
| --- | --- | --- |
| 0.2.0 | 100 to 430 | 0, 0 |
| The first advisor, beside it | The same | 21, 24 |
| With tolerance for noise, ten minutes later | 130 to 260 | 0, 0 |

In the simulator, with four clients for each group, leaders left a machine after 1.5 to 1.6 s for added delay, and 1.5 to 1.7 s for a slow disk, in three seeds.
For 10% loss it took 1.5 to 2.97 s in twelve seeds. With so little traffic a link often has half a second without a loss.

With reads alone and 1 s flushes on the first node, release 0.2.0 had seven outages of about 0.5 s in 40 s. The new code had none, in either layout.

## On separate machines

These are of `da82134`, and [figures-0.3.0.md](figures-0.3.0.md#on-ten-machines) has the table of faults. The calm read p50 was 12, 9.5, 8.4 and 6.5 ms, in the order of the columns below; with 20 ms more it was 58, 53, 61 and 58; and the increments' p99 was 103, 48, 39 and 24. [Later runs](queue-pacing.md) found why. Three sets of ten servers ran side by side, and the third ran 0.2.0's two layouts in turn.
The list of machines took the three zones in turn, as 0.2.0's manual advised. Each fault came once, but for three kills and three silences, which gave about nine gaps each.

| | New, `node` | New, `host` | 0.2.0, `node` | 0.2.0, `host` |
| --- | --- | --- | --- | --- |
| Gaps after a kill, ms | 80–169 | 50–427 | 435–649 | 521–593 |
| Gaps after a silence, ms | 362–428 | 340–422 | 476–709 | 456–592 |
| Read p50 and p99 in the first ten seconds, ms | 15, 66 | 9.9, 33 | 8.6, 32 | 6.9, 21 |
| Read p99 with 20 ms more, ms | 112 | 80 | 291 | 79 |
| At three times the rate: read p99 before and during the loss of a zone, ms | 60, 55 | 32, 59 | 27, 39 | 21, 23 |
| Groups that were down for as long as the zone | 0 | 0 | 6 | 3 of those reported |
| Ten calm minutes: read p99 by load machine, ms | 52–63 | 30–35 | 22–29 | |
| A later run with the checkers paused and no faults: read p99, calm and at three times the rate, ms | 38, 38 | 30, 18 | | |

- **Missed: 2.2 round trips, and 20 ms for the increments.** The simulator gives 2.07 and 6 ms. Here even a calm p50 is 9 to 12 ms, and 0.2.0 had 6.5 to 8.4 where earlier runs had 4 to 5.
  The median machine used 90% of its cores in the last half minute. Pausing the checkers won back only a part. We did not find the rest, and the sets' machines may differ in speed.
- The one change of term in the new code's ten minutes had no suspicion and no warning. Its group had left the machine without clients earlier, so it was probably that lead's return.
- Neither release handed the lead to the unfit first nodes here, for the reasons given above. So this run does not tell them apart.
- The gaps of 1 s when a zone was lost are two of the load's timeouts.
- In 0.2.0's `host` layout, two load machines' reports were too large to fetch, and we deleted them before we noticed. The gap without clients is from `judge`'s own load.
- The ten minutes were not run on the same machines for both releases, nor for 0.2.0's `host` layout.
