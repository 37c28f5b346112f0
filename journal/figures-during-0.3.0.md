# Release 0.2.0 beside the work on 0.3.0

These runs were made while 0.3.0 was being written, before its last changes for speed. [docs/figures.md](../docs/figures.md) has the method and the current figures.

## Against a hand-written store

The peer is a multi-group store on `go.etcd.io/raft/v3` behind the same gateway and table, with the same rule for moving leaders. It has only `GET` and `SET`,
records nothing and cannot recover. Servers have 8 cores, and five replicas of each group.
[bench/README.md](../bench/README.md) has the cases and the peers' settings.

The figures are of [the paired mode](../bench/README.md#the-paired-mode): the three systems stay up and take half-second slices of a closed loop in turn, for 8 rounds.
A rate is the median of the slices, in thousands of operations a second, with their range. A ratio is the geometric mean of the rounds' ratios, with two standard errors around it.
Each case had one start, so the ranges leave out how starts differ. `OLD` is a checkout of release 0.2.0.

```sh
cd bench && go run . --paired --rounds 8 --cases CASE --try 'instep --retain 256' --try 'instep source=OLD --retain 256' --try 'etcd SETTINGS'
```

| Case | The peer's settings | instep | Release 0.2.0 | Peer | Ratio to 0.2.0 | Ratio to the peer |
| --- | --- | --- | --- | --- | --- | --- |
| **`headline`: 120 groups, 2,000 connections, no pipelining** | `hosts=-1 --pin --no-keep-slot --gap` | 357 (247–425) | 365 (190–456) | 225 (175–389) | 1.05 (0.88–1.25) | **1.45** (1.22–1.74) |
| `large`: the same with 4 KiB values | `--pin --ride --no-huge` | 92 (39–260) | 67 (31–145) | 96 (22–263) | 1.49 (1.12–1.99) | 1.28 (1.00–1.64) |
| `pipelined`: 120 groups | `--pin --ride` | 5,760 (4,430–6,080) | 4,380 (3,170–4,720) | 6,990 (4,150–10,700) | 1.35 (1.20–1.51) | 0.84 (0.62–1.15) |
| `uniform`: the same with equally popular keys | `--pin --ride` | 4,470 (3,800–4,920) | 4,360 (3,530–5,000) | 7,780 (4,420–9,420) | 1.03 (0.93–1.13) | 0.63 (0.53–0.74) |
| `single`: one group, pipelined | `--pin --ride --apart` | 1,180 (765–1,400) | 1,340 (786–1,740) | 2,920 (2,510–3,380) | 0.87 (0.80–0.95) | 0.37 (0.32–0.42) |

- The aim is twice the peer's rate, and three times on one group. No case reaches it, and the three pipelined cases are below 1.
- Starts differ by more than these ranges. On nearly the same code, three other starts of `headline` gave 0.96, 0.99 and 1.00 of the peer, and two of `large` gave 0.89 and 1.38. So a lead over the peer is not established.
- On one group the store was slower than release 0.2.0. In `headline` and `uniform` no difference from that release was resolved.
- These rates are not held within a limit on latency. In the table's order, instep's median p99 was 14, 162, 80, 106 and 84 ms, and the peer's 25, 66, 67, 70 and 35 ms.
- The hypervisor took about 1.1 of the machine's 32 cores during `headline`, 0.6 during `pipelined`, and under 0.2 during the others.

With one client and one request at a time (`latency`, and the peer's defaults), a lower ratio is better. Reads are slower than the peer's.

| | instep | Release 0.2.0 | Peer | Ratio to 0.2.0 | Ratio to the peer |
| --- | --- | --- | --- | --- | --- |
| Read p50, µs | 268 (230–280) | 262 (250–308) | 241 (236–268) | 0.99 (0.94–1.04) | 1.07 (1.02–1.12) |
| Write p50, µs | 896 (808–960) | 880 (800–984) | 936 (872–1,040) | 1.02 (0.98–1.07) | 0.95 (0.90–0.99) |

Another start, during which the hypervisor took four cores, gave ratios to the peer of 1.16 (1.01–1.33) for reads and 1.00 (0.87–1.14) for writes.

With 100 applications that each have one auto-pipelining rueidis client, [hosts' addresses](../docs/store.md#addresses) raise the closed-loop rate. These are thousands of operations a second, of one start and 8 rounds:

```sh
cd bench && go run . --paired --rounds 8 --cases applications --depth 64 --try 'instep --retain 256' --try 'instep source=OLD --retain 256'
```

| Callers in each | instep | Release 0.2.0 | Ratio |
| --- | --- | --- | --- |
| 20 | 374 | 296 | 1.29 (1.19–1.40) |
| **64** | 607 | 368 | **1.59** (1.50–1.69) |
| 256 | 1,020 | 537 | 1.91 (1.82–2.00) |

These have been measured only on release 0.2.0, by the search for the highest rate held with read and write p99 within a limit:

| Release 0.2.0, thousands of operations a second | 20 ms | 100 ms |
| --- | --- | --- |
| `writes`: as `headline`, all writes | 270 (258–283) | 322 (311–336) |
| `hot`: as `headline`, with a hot key | 369 (324–384) | 478 (428–507) |

At the rate that release 0.2.0 held within 20 ms in `headline`, p99.9 through the hold and its checkpoints was 34 ms (25–37).
When one host was killed, it was 514 ms (504–778), and the longest gap was 664 ms (595–987).
[journal/store-speed.md](store-speed.md#the-searches-of-release-020) has that release's other searches and their commands.

## The cost of `verify`

`verify` needs more processor time for each client operation than in release 0.2.0. Each release recorded 3 groups under `instep load --keys 10000 --warm 0s --duration 10s`,
and checked that one recording three times. The figures are CPU seconds for each million operations, and include the command's start.

| Load | instep | Release 0.2.0 |
| --- | --- | --- |
| `--rate 50000 --connections 600 --pipeline 1` | 14.0 (13.9–14.6) | 8.0 (7.6–9.2) |
| `--rate 300000 --connections 12 --pipeline 1024 --batch 1ms` | 5.4 (5.4–5.7) | 3.9 (3.8–4.2) |

The hypervisor took about two cores during instep's run of the first row.

## The paired runs before the last changes

These stood in the manual before the work on [the headline](headline-traced.md) and on [one hot group](hot-group.md). Each is of one start.

| Case | instep, thousands a second | Peer | Ratio | At `0555625`, in two or three starts |
| --- | --- | --- | --- | --- |
| `headline` | 341 | 377 | 0.90 (0.85–0.96) | 0.96 (0.93–0.98) |
| `large` | 67 | 53 | 1.48 (0.76–2.89) | 1.33 (1.01–1.75) |
| `pipelined` | 6,620 | 8,490 | 0.81 (0.73–0.90) | 0.67 (0.64–0.70) |
| `uniform` | 4,760 | 7,530 | 0.66 (0.58–0.75) | 0.70 (0.63–0.77) |
| `single` | 1,610 | 3,090 | 0.52 (0.44–0.60) | 0.76 (0.73–0.79) |

`pipelined` got worse. The peer rose to 9,680 with the gains that it shares, and instep did not. Copies now keep up to 2 GiB of unchecked log where they kept 256 MiB, which is the first thing to suspect.
The last column's `headline` was paired with `c2157a7` and `46ac0c5`, which did 410 and 232 thousand a second against its 347.

The searches with holds of 60 s were of `0424090`, in the order instep, peer, 0.2.0, 0.1.0, peer, instep, 0.2.0, 0.1.0. They show a larger loss than the closed loops do: 0.80 of the peer within 20 ms, against 0.96.
Near 300,000 a second a write's p50 was 5.4 ms, against 3.9 for the peer and 3.3 for release 0.2.0. So part of the loss is latency and not processor time.

The guess was the gap of up to 3 ms between flushes, which had been chosen in closed loops. It was wrong. In three starts of `--paired --within 20ms --rounds 20`, the store's ratio to each of these was:

| With a gap of 2 ms | With `--no-check --no-copy` | The peer |
| --- | --- | --- |
| 1.07, 1.01, 0.95 | 1.04, 0.92, 0.92 | 1.02, 0.93, 0.89 |

Slices of half a second show less loss than holds of 60 s, so rare stalls probably make the rest. They have not been traced since the copy began to carry checkpoints.
