# The figures of release 0.3.0

These runs stood in the manual of release 0.3.0, and "instep" in them is that release. [docs/figures.md](../docs/figures.md) has the current figures.

Unless a section says otherwise, the machine is an otherwise idle virtual one, with 32 AMD EPYC cores and one virtual disk. Recording and `fsync` are on, and every answer is
checked. Such machines differ in speed by more than a factor of 2, so compare figures only within a row.

## Against a hand-written store

The *peer* is a store on `go.etcd.io/raft/v3`, behind the same gateway and table. It has only `GET` and `SET`, records nothing and cannot recover. A second such store is on Dragonboat.
The servers have 8 cores, and each group has five replicas. [bench/README.md](../bench/README.md) has the cases and the peers' settings.

The stores stay up, and take half-second slices of a closed loop in turn, for 8 rounds after each of two or three starts. instep has its default settings, so it copies its logs, and its checker runs on the load's cores.

```sh
cd bench && go run . --paired --rounds 8 --starts 3 --cases CASE --systems instep,fixed
```

```mermaid
xychart-beta horizontal
    title "Rate, as a ratio to the peer's"
    x-axis [headline, large, pipelined, uniform, single]
    y-axis 0 --> 1.5
    bar [0.96, 1.33, 0.67, 0.70, 0.76]
```

A rate is the median of the slices, in thousands of operations a second, with their range. A ratio is the geometric mean over the rounds, with two standard errors around it.

| Case | instep | Peer | Ratio | p99 of each, ms | Ratio to Dragonboat |
| --- | --- | --- | --- | --- | --- |
| `headline`: 120 groups, 2,000 connections, no pipelining | 347 (254–399) | 366 (275–413) | 0.96 (0.93–0.98) | 16, 13 | 2.69 (2.48–2.91) |
| `large`: the same with 4 KiB values | 129 (37–213) | 105 (9–228) | 1.33 (1.01–1.75) | 93, 41 | 2.79 (2.02–3.86) |
| `pipelined`: 120 groups | 6,260 (5,290–7,710) | 9,680 (7,070–11,800) | 0.67 (0.64–0.70) | 75, 51 | 0.97 (0.68–1.38) |
| `uniform`: the same with equally popular keys | 4,850 (3,590–5,450) | 6,930 (4,500–7,850) | 0.70 (0.63–0.77) | 87, 64 | 1.08 (0.86–1.37) |
| `single`: one group, pipelined | 2,470 (1,960–2,800) | 3,310 (2,640–3,710) | 0.76 (0.73–0.79) | 40, 31 | 1.16 (1.08–1.25) |

instep leads the peer only with large values, and [starts differ](against-the-peer.md#why-starts-differ) by more than these ranges. Except in `single`, the last column is of one other start.
In its pipelined cases instep ran at under half of its rate above, probably because it shared the disk with Dragonboat. The journal has profiles of [the headline](headline-traced.md) and of [the pipelined cases](hot-group.md).

| instep's ratio to | `headline` | `single` | `applications` |
| --- | --- | --- | --- |
| Release 0.2.0 | 0.81 (0.78–0.85) | 1.87 (1.69–2.06) | 1.69 (1.55–1.84) |
| Release 0.1.0 | 1.46 (1.41–1.52) | | |
| Valkey, with no replicas and no disk | 0.63 (0.61–0.66) | | |
| A plain map behind instep's gateway | 0.56 (0.53–0.58) | | |

The last two rows and the last column are of one start. `applications` has 100 applications, each with one auto-pipelining rueidis client that uses [the hosts' addresses](../docs/store.md#addresses). They did 608,000 operations a second.

### The highest rate within a limit

This is `headline` in an open loop, with read and write p99 within a limit for 60 s. Each store had two searches, in turn. Rates are in thousands of operations a second.

```sh
cd bench && go run . --cases headline --rounds 2 --systems instep,fixed
```

| | instep | Peer | Release 0.2.0 | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| Within 20 ms | 225, 256 | 281, 319 | 317, 339 | 184, 144 |
| Within 100 ms | 330, 348 | 301, 346 | 412, 339 | 184, 212 |
| Longest gap when a host is killed at the first rate, ms | 85, 65 | 696, 1,064 | 634, 580 | 589, 528 |

Within 20 ms instep holds 0.80 of the peer's rate, and 0.73 of that of release 0.2.0.

## Latency

The case `latency` has one client, with one request at a time. A lower ratio is better.

| | instep | Peer | Ratio | Dragonboat |
| --- | --- | --- | --- | --- |
| Read p50, µs | 264 (248–284) | 230 (204–256) | 1.16 (1.13–1.19) | 672 |
| Write p50, µs | 852 (800–904) | 868 (800–992) | 0.97 (0.94–0.99) | 1,450 |

The case `mixed` offers 380,000 operations a second on 2,400 connections, with values of 32 B to 16 KiB. These are two runs of 15 s each.

| Read p99, ms | instep | Peer |
| --- | --- | --- |
| On 12 cores | 36, 51 | 17, 31 |
| On 8 cores, where both fall behind | 1,950, 3,015 | 1,278, 2,753 |

## The cost of `verify`

The figures are CPU seconds for each million operations, on an otherwise idle virtual machine of 32 AMD EPYC cores. Each release recorded its own store for 10 s, and checked that three times with `instep verify --dir D`.
They include the command's start, and today's include the store's invariants.

| Cluster | Options of `instep load` | instep | Release 0.2.0 |
| --- | --- | --- | --- |
| 3 groups | `--keys 10000 --rate 50000 --connections 600 --pipeline 1` | 7.3 (7.1–7.6) | 7.6 (6.7–7.6) |
| 3 groups | `--keys 10000 --rate 300000 --connections 12 --pipeline 1024 --batch 1ms` | 2.8 (2.7–3.0) | 3.7 (3.7–3.8) |
| 120 groups in 8 hosts | `--keys 1000000 --rate 380000 --connections 2000 --pipeline 4` | 13.0 (12.1–13.3) | 12.9 (12.6–13.1) |
| The same recordings, with `verify --workers 8` | | 7.2 (6.8–7.3) | 7.7 (7.3–7.8) |

A later comparison on a busy machine, with one core each, had `verify` 8 to 15% slower than 0.2.0 for 30 groups without pipelining, and 21 to 26% faster for one pipelined group.

### The checker that runs with the cluster

These runs shared that machine with other work, at load averages of 70 to 500, and kept their folders in memory. CPU time is again in seconds for each million operations, and two figures are two runs.

| Cluster | Load | Servers' CPU | Checker's CPU | Share | Servers' memory | Checker's memory |
| --- | --- | --- | --- | --- | --- | --- |
| 30 groups on 10 machines on loopback; 40 hosts pinned to 8 cores | 95,000 a second, 2 million keys | 46, 62 | 7.4, 8.4 | 16%, 14% | 4.9 GiB | 4.3 GiB |
| 60 groups on one machine; 5 hosts pinned to 4 cores | 95,000 a second, 500,000 keys | 20, 19 | 5.3, 5.9 | 27%, 30% | 1.0 GiB | 0.8 GiB |
| One group, not pinned | 500,000 a second, pipelined, 400,000 keys | 2.8 | 1.7 | 62% | 0.8 GiB | 0.7 GiB |

With one machine's part of the target, 3 groups and 1.25 million keys, the checker's two processes held 482 MB beside the host's 1,015. The tables here are from before replicas [shared their entries](shared-tables.md) in the checker.

| Run | Checked | Most behind | Checker's peak memory |
| --- | --- | --- | --- |
| One group at 500,000 a second for 30 minutes, with `--disk 4000` | All 118 GB, in a folder of at most 13.4 GiB | 3.2 s | 0.8 GiB |
| A node lost its disk under 60 MB/s of writes, and fetched a table of 800 MB, with `--disk 6000` | All, with one lost tail | 2.3 s | 4.7 GiB, of which the five tables are 3.8 |

For those two the checker was given normal priority, since the machine had no idle time. At its own priority it was starved there, and fell a minute behind within two.

A planted mistake skipped one write at the end of the 30 minutes, and the alert named its event 0.9 s later. After ten minutes at 20,000 a second, with default settings, that took 1.6 s; that checker was once 11 s behind.

## The cost of the copy

These are ratios to the rate with `--no-check --no-copy`, from the benchmark's paired mode, with two standard errors.

| Case | System | Ratio |
| --- | --- | --- |
| `headline` | The copy alone | 0.98 (0.93–1.02) |
| | The copy, and replay on other cores, in two starts | 0.96 (0.92–1.01), 0.91 (0.85–0.97) |
| | The copy, and replay on the servers' cores, where it gets only idle time; from an earlier build | 1.01 (0.95–1.08) |
| `pipelined` | The copy alone | 0.82 (0.72–0.93) |

The copy's sends are also all of a lone read's lag behind the peer.

## Faults

An outage runs from the fault to the first acknowledged write of a client that asks a follower and follows its redirect. These are from the simulator, with round trips of 2 ms:

```sh
go test ./internal/selftest/storesim -run TestScenes -v
```

| The leader | Outage |
| --- | --- |
| is killed | 15 ms |
| goes silent, or is paused | 270 ms |
| can send, and not hear | 540 ms |

### On ten machines

Ten virtual servers of 4 cores held 30 groups of five and 12.5 million keys, in three zones. Three load machines, two of them with 2 cores, sent 95,000 operations a second on 500 connections.
Traffic went through tunnels that use the machines' own cores. Each column is one run, and the first three had different machines. `instep judge` passed in all, and no answer was wrong.

```sh
instep load --machines 3 --machine I --keys 12500000 --connections 500 --rate 95000 --timeout 500ms --detail --json
```

| Condition | `node` | `host` | Release 0.2.0, `node` | Release 0.2.0, `host` |
| --- | --- | --- | --- | --- |
| A machine's processes are killed: median gap of the groups that it led, ms | 101 | 85 | 501 | 535 |
| A machine goes silent: the same, with `--timeout 100ms` in both rows | 372 | 369 | 571 | 551 |
| One machine adds 120 ms, one loses 10%, and two have disks of 100 operations a second: their leaders leave within, s | 1.9 | 2.0 | Never | Never |
| Read p99 after that, ms | 55 | 36 | 1,655 | 1,540 |
| A machine reaches no client for 13 s: longest gap, s | 1.6 | 1.5 | Throughout | Throughout |
| One zone is cut off for 12 s, at three times the rate: longest gap, s | 1.0 | 1.0 | Throughout | Throughout |
| Changes of term in ten calm minutes at three times the rate | 1 | 0 | 2 | Not run |

Read p99 before those faults was 47, 34, 31 and 22 ms. A first node with 1 s flushes, or one that reached a single peer of its group, caused no outage after the first.
The last column's gaps and latencies are from one of the three load machines. [The journal](failover-runs.md) has every run.

Latency was measured on ten other servers, with a million keys and three load machines of 4 cores. The releases took turns on the same machines, for 5 s a figure, and `instep judge` passed beside each.

| Condition | `node` | `host` | Release 0.2.0, `node` | Release 0.2.0, `host` |
| --- | --- | --- | --- | --- |
| Calm: read p50, in two runs, ms | 14.5, 14.5 | 10.6, 10.0 | 10.8, 10.4 | 7.7, 7.7 |
| Calm: read p99, ms | 87, 80 | 25, 23 | 48, 34 | 20, 19 |
| Round trips of 21 ms: read p50, ms | 52 | 49 | 58 | 54 |
| `--writes 0.75 --increments 1 --skew 1.2 --burst 2`: write p99, ms | 283, 244 | 53, 52 | 172, 115 | 32, 44 |

The copy and the checker make calm latency higher than in release 0.2.0. Without them, p50 was 10.9 ms for `node` and 7.6 ms for `host`.
Minutes earlier the same machines were quicker: the `host` column then read 7.2, 14, 46 and 19, and that of release 0.2.0 read 5.4, 13, 53 and 18. [The journal](queue-pacing.md) has these runs.

### Client libraries in a failover

Twelve writers incremented counters with each library's default settings, in three groups on a busy machine's loopback. The table has the longest time for which
one of them went unserved, over both layouts. A handover gave no error, and applied nothing twice. [store.md](../docs/store.md#client-settings-for-failover) has better settings.

| With its defaults | The leader is killed: six runs, s | What the application sees | It is paused for 20 s: four runs, s | It hands over on SIGTERM: four runs, s |
| --- | --- | --- | --- | --- |
| go-redis 9.24 | 0.5–0.6 | No error, and up to 4 increments applied twice | 20 | 0.1 |
| rueidis 1.0.80, with `DisableCache` | 0.1–1.0 | Errors of the connection, and nothing twice | 11–16 | 0.1 |
| ioredis 6.2 | 0.2–0.5 | No error, and up to 4 increments twice | 20 | 0.1–0.2 |
| node-redis 6.4 | 6.0–6.2 | Errors of the connection and timeouts, and nothing twice | 20 | 0.1–0.2 |
| redis-py 7.4 | 0.1–0.2 | No error, and up to 4 increments twice | 20 | 0.1–0.2 |
| redis-py, pipelines of 20 | 0.4–1.0 | No error, and up to 40 increments twice | 20 | 0.3–0.6 |

## Many machines

Forty virtual servers of 4 cores held 120 groups of five and 50 million keys, with `layout = "host"` and `hosts = 3`. Six more machines sent the load, and `instep judge` ran on another.
Traffic went through tunnels that use the machines' own cores, and such machines differ in speed by up to a factor of 2. Each column is one run. No answer was wrong, and `judge` passed in all.

```sh
instep load --machines 6 --machine I --keys 50000000 --connections 2000 --rate 380000 --duration 10m
```

| | The target | Release 0.2.0 | Three times it, with `--batch 2ms` | 300 servers of one core |
| --- | --- | --- | --- | --- |
| Operations a second | 380,000 | 380,000 | 1,140,000 | 190,000 |
| Minutes | 10 | 2 | 30 | 1 |
| Read p50, p99 and p99.9, ms | 11.8, 33, 54 | 11.0, 32, 92 | 12.4, 34, 53 | 12.2, 71, 240 |
| Write p50, p99 and p99.9, ms | 13.3, 35, 57 | 11.4, 33, 94 | 12.9, 35, 54 | 12.2, 71, 242 |
| Longest gap of a group, ms | 183 | 112 | 152 | 255 |
| Cores of all hosts, and of all checkers | 27.9, 4.2 | 30.1, none | 30.1, 7.1 | 30.5, 3.6 |
| A server's mean memory for each, GiB | 1.4, 1.4 | 1.1, none | 1.4, 1.4 | 0.18, 0.13 |
| The verdict's lag: median and most, s | 3.0, 18 | | 3.7, 23 | 9.7, 14 |
| Events that `instep verify` passed at the end, in 2 to 4 s | 1.0 billion | | 2.9 billion | 41 million |

Both releases missed the target of 20 ms for p99 on these machines. The lag leaves out the loading of the keys, which put the checkers up to 57 s behind.
In the thirty minutes, memory stayed level, and each disk levelled off at 5.5 of its 8 GiB. The last column has one node on each server, and half of the groups, keys and connections.

### Power cuts and lost disks

These ran on the 40 servers, at the target's load. No answer was wrong, and `judge` passed.

| Faults | Groups without an answer | Gaps in the recording |
| --- | --- | --- |
| Twenty power cuts or losses of one or two machines, 12 s apart | Up to 1.1 s in one run, and 14 s in the other, with three nodes of five down. | 18 faults left none. Two losses left up to 388 s, where a checker had just restarted. |
| A power cut of all, after which every written key read back | 9 to 24 s | Eight of up to 20 ms, and one of 1,370 events |

During the twenty faults the verdict was up to 100 s behind. A host took 5 to 19 s to start after a power cut. [The journal](target-runs.md) has every run, and [scale.md](../docs/scale.md) has rules for sizing a cluster.
