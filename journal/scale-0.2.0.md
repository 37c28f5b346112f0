# Release 0.2.0 on many machines

The target is 50 million keys in 120 groups of five, on 40 machines. They take 380,000 operations a second from 2,000
connections, with read and write p99 at most 20 ms. Each figure is of one run, with recording on.
Unless a section says otherwise, it is of release 0.2.0 or of [code shortly before it](scale.md#commits).

- The `node` layout held that for ten minutes, with both p99s at 13 ms, and `verify` checked the recording in 106 s. On a network that stalled, another run had 17 ms and 142 s.
- The `host` layout held three times the rate for ten minutes, with both p99s at 12 ms, while `verify --follow` checked all 3.3 billion events.
- A rolling restart of all 600 processes under that load took 20 s, with no error and no write of unknown outcome.
- Through power cuts of one, two and all machines, pauses, partitions and a lost machine, the history was linearizable and no written key read back stale.
  With a minority down, the longest gap was 1.5 s.

## Hardware

Virtual machines on AMD EPYC, with Linux 7.3, 4 GiB of memory for each core, and an 8 GiB data disk. Unless a
section says otherwise, there are 40 servers and 20 load machines, each of 4 cores, and one more for `judge` and `verify`.

- Traffic goes through tunnels that use the machines' own cores, with 60,000-byte packets and a round trip of 1 to 2 ms.
- The physical machines are shared, and speeds differ by up to a factor of 2. A flush took 0.5 to 1.7 ms on average, by machine.
- **The network stalled.** With the store stopped, a plain TCP echo between 80 pairs of servers had 75 round trips of 0.1 to 1.3 s in 46 s, beside the floor's load.
  Beside the store's it had 214. So runs without faults have gaps of up to 1.5 s and changes of leader, p99.9 says little about the store, and a short run's p99 is rough.
  The runs marked *quiet* were on two other sets of machines, where the load saw no such stalls.

"Cores" is the CPU time of the store's processes, in user and kernel mode. It leaves out the tunnels and the kernel's own threads.

## Commands

[operating.md](../docs/operating.md#on-several-machines) describes `machines.toml`. These runs have `groups = 120`, and either `layout = "node"` (600 processes) or
`layout = "host"` with `hosts = 3` (120 processes). All else is at its default.

```sh
instep plan designs/kv machines.toml --dir D --unchecked
D/bin/node run --dir D --machine NAME --found                       # on each server

load="instep load --dir D --machines 20 --machine I --keys 50000000"  # on load machine I
$load --preload --duration 0
$load --rate 380000 --connections 2000 --duration 10m --json > I.json
instep load --merge 0.json,1.json,...

instep judge --dir D --duration 165s                                # beside the load, in runs with faults
instep verify --dir D --serve NAME                                  # on each server
instep verify --dir D --remote [--follow]                           # on one machine
```

The load is an open loop of 21% writes, with 20-byte keys, 100-byte values and Zipf 0.99, so one key gets 5% of it. Connections may
pipeline. Latency counts from when a request was due. Runs above the target add `--batch 2ms`, and the short ones `--pipeline 256`.

## Ten minutes

| | `node`, quiet | `node`, with stalls | `host`, with stalls and `verify --follow` |
| --- | --- | --- | --- |
| Operations a second | 380,000 | 380,000 | 1,140,000 |
| Read p50, p99, p99.9, ms | 4.5, **12.7**, 18 | 4.0, **16.9**, 328 | 3.8, **11.8**, 219 |
| Write p50, p99, p99.9, ms | 4.7, **12.7**, 18 | 4.2, **17.2**, 328 | 3.9, **11.8**, 219 |
| Read p99 by load machine: median and range, ms | 12 (10–17) | 13 (9–72) | 10 (8–57) |
| Longest gap, ms | 66 | 1,517 | 1,060 |
| Cores; operations a second for each | 37.4; 10,200 | 37.5; 10,100 | 25.9; 44,000 |
| Resident memory, in all and on the fullest machine, GB | 81, 2.2 | 82, 2.2 | 69, 1.9 |
| Disk, the same, GB | 119, 3.7 | 120, 3.6 | 211, 6.5 |
| Answers checked; keys read back; wrong | 228 million; 9.4 million; 0 | 228 million; 9.4 million; 0 | 684 million; 19.5 million; 0 |
| Writes of unknown outcome, sent again | 0 | 10,920 | 4,876 |
| Recording, with the preload | 86 GB | 88 GB | 160 GB |
| `verify` | `pass`, 1.94 billion events, in **106 s** afterwards | `pass`, 1.99 billion events, in 142 s afterwards | `pass`, 3.30 billion events |

The five copies of the keys and values are 30 GB, and the preload took 8 s.

The target for the check is two minutes. The one of 106 s used 16 of the servers' 160 cores, and 0.6 cores and 3.1 GB on its own machine. The one of 142 s used 12, since each round waits for the slowest answer.
It had both shorter pulls and the stalls, so the two runs do not show what either costs. The page cache was not emptied before them.

`--follow` needed about 50 s to get through the preload, and was then less than 2 s of recording behind at each look, ten seconds apart. It used 4.0 cores on the servers,
and a quarter of a core and 1.7 GB on its own machine.

A run of 40 s on the node layout's cluster with stalls, nine minutes later and beside the echo probe, had both p99s at 70 ms.

On the other quiet set of machines, the node layout held the target for four minutes with p50, p99 and p99.9 at 4.5, **12.4** and 18 ms, on 37.2 cores. The longest gap was 54 ms,
and no answer was wrong, redirected or of unknown outcome. `verify` passed its 964 million events in 50 s, with 3.0 GB on its own machine.

### The I/O floor

The floor is a separate program with the store's pattern of packets and flushes, a fixed leader, and no consensus, checksums, recording or recovery. It ran as 600 processes
on the machines with stalls, straight after that run of 40 s, at 380,000 a second from 2,040 connections. Its groups have equal loads, and its reads wait for two fixed followers.
It gives percentiles only by load machine, so these are their medians and ranges.

| Batch time, length | Cores | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| 5 ms, 45 s, beside the echo probe | 14.5 | 98 (11–324) | 11 (10–103) |
| 2 ms, 30 s | 22.6 | 16 (8–664) | 10 (8–377) |

## Faults

The load is the target's, with `--timeout 500ms`. A power cut drops unflushed writes, and the witnesses are deleted before the
machine starts again. A gap is the longest time for which a group served no read, or no write, as the load saw it. Each machine holds 15 nodes, and leads 3 groups.
The table has the gaps of the groups that the struck machines led. Other groups had gaps of up to 1 s, as they do without faults.

| Fault | Groups | `node`: their gaps, ms | `host`: their gaps, ms |
| --- | --- | --- | --- |
| One machine loses power, for 4 s | 3 | 519–649 | 518–621 |
| Two neighbours lose power, for 6 s | 6 | 512–949 | 470–944 |
| One is paused for 5 s | 3 | 513–1,028 | 527–1,039 |
| Two neighbours are cut off for 8 s | 6 | 509–1,019 | 506–1,048 |
| One can hear and not send, for 6 s | 3 | 644–1,029 | 522–1,032 |
| One disk is held to 100 operations a second, for 14 s | 3 | Under 200 | Under 200 |
| One is paused and its neighbour loses power, for 6 s | 6 | 507–626 | 514–1,531 |
| One is destroyed, and replaced at a new address | 3 | 516–1,042 | 525–1,026 |
| All 40 lose power, and start again at once | 120 | 4,400–6,361; median 5,313 | 3,713–7,261; median 5,052 |

Gaps of 1 s and 1.5 s are two and three of the client's timeouts. The load of `judge`, which waits 300 ms, saw at most 0.7 s for these groups, or 0.93 s when two machines lost power.

| | `node`: all but the last, 150 s | `node`: all lose power, 40 s | `host`: all but the last | `host`: all lose power |
| --- | --- | --- | --- | --- |
| Read p50, p99, p99.9, ms | 4.5, 19.2, 381 | 4.8, 5,046, 5,767 | 3.6, 13.6, 315 | 3.8, 5,243, 6,619 |
| Write p50, p99, p99.9, ms | 4.7, 19.5, 381 | 4.9, 5,046, 5,767 | 3.6, 13.4, 320 | 3.7, 5,243, 6,619 |
| Answers checked; keys read back, millions | 57.0; 3.3 | 15.2; 1.1 | 57.0; 3.3 | 15.2; 1.1 |
| Wrong, refused or unanswered | 0 | 0 | 0 | 0 |
| Writes of unknown outcome, sent again | 12,771 | 95,206 | 10,184 | 103,655 |
| `judge`, and its commands | `pass`, 1,021,123 | `pass`, 252,767 | `pass`, 989,781 | `pass`, 257,410 |

In both layouts, the replacement machine's 15 blank nodes, with 750 MB of data, were all sure 5.0 s after it started. `instep replace` took 2 to 3 s before that.

`verify` found no bad event in the node layout's 819 million, or in the host layout's 889 million, which took 59 s. Both verdicts are `gaps`. They list the 660 restarts after power
cuts and the 15 nodes of the lost disk, and nothing for the pauses, the partitions or the slow disk.

### Power cuts on the quiet machines

These followed the ten minutes and the rolling restart, on the same cluster in the node layout. Each load took 40 s.

| | Two neighbours lose power, for 7 s | All 40 lose power, and start again at once |
| --- | --- | --- |
| Gaps of the groups that they led, ms | 504–1,030 | 3,377–4,608; median 3,913 |
| Longest gap of any other group, ms | 100 | |
| Read p50, p99, p99.9, ms | 4.6, 15.2, 33 | 5.0, 3,572, 4,194 |
| Write p50, p99, p99.9, ms | 4.7, 15.2, 34 | 5.0, 3,572, 4,194 |
| Answers checked; keys read back, millions | 15.2; 1.1 | 15.2; 1.1 |
| Wrong, refused or unanswered | 0 | 0 |
| Writes of unknown outcome, sent again | 1,306 | 72,572 |
| `judge`, and its commands | `pass`, 281,640 | `pass`, 258,122 |

`verify` then found no bad event in the cluster's whole recording of 2.33 billion, in 94 s. The verdict is `gaps`. It lists the 630 restarts after power cuts, with 203 messages
whose sending is in a gap, and none of the rolling restart's 600.

### Power cuts while segments are reused

Five servers of 2 cores held 6 groups, with so little retention that the logs went round their old segments. One load machine sent half writes and half reads,
evenly over 200,000 keys, beside `judge` and `verify --follow`. One machine lost power, then two, and then all five, five times, for 2 s. One of those times the disks were held to 500 operations a second.

| | `node`, `retain_mib = 8` | `host`, `retain_mib = 64` |
| --- | --- | --- |
| Operations a second, and length | 60,000, 150 s | 120,000, 130 s |
| Logs that were cut in a reused segment | 156 of 168 | 27 of 28 |
| Answers checked; keys read back; wrong | 9.0 million; all; 0 | 15.6 million; all; 0 |
| `judge`, and its commands | `pass`, 295,410 | `pass`, 271,403 |
| Longest gap for one machine, two, and all, s | 0.6, 1.0, 5.4 | 0.5, 1.0, 5.8 |
| `verify` | `gaps`; no bad event in 54 million | `gaps`; no bad event in 83 million |
| Messages whose sending is in a gap | 5,031 | 129 |

In the node layout, 26 nodes deleted segments before `--follow` had checked them.

### A rolling restart

| `instep restart` of | Load, a second | Time | p99, ms | Longest gap, ms | Errors | Writes of unknown outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 600 processes, quiet, with the load's `--timeout 3s` | 380,000 | 20 s | 27 | 120 | 0 | 0 |
| 600 processes | 380,000 | 26 s | 41 | 1,026 | 0 | 455 |
| 120 processes, with TLS | 380,000 | 25 s | 32 | 1,014 | 0 | 656 |
| 150 processes on 10 machines, with the load's `--timeout 3s` | 95,000 | 15 s | 31 | 485 | 0 | 0 |

The first row's p99 is over a load of 60 s, in which 10,911 attempts were redirected. The second and third rows had the stalls and the default timeout of 1 s, which give such gaps and unknown outcomes without a restart too.

## Higher rates

These are runs of 15 s, or 30 s at the target, with the worse of the read p99 and the write p99. Every request was answered, and none wrongly.

| Offered, a second | `host`: p50, p99, ms | Cores | `node`: p50, p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 380,000 | 3.6, 11 | 26.6 | 4.8, 18 | 39.1 |
| 1,140,000 | 4.0, 9 | 26.5 | 5.1, 17 | 41.4 |
| 2,280,000 | 4.1, 10 | 28.5 | **5.8, 18** | 43.4 |
| 4,560,000 | **4.4, 13** | 30.7 | 6.1, 582 | 45.1 |
| 7,000,000 | 4.7, 22 | 33.1 | 6.5, 108 | 48.4 |
| 10,000,000 | 4.9, 23 | 35.3 | Not run | |

The highest rates within 20 ms were twelve times the target in the host layout, and six times in the node layout.

## TLS

The same runs, with `tls = ["clients", "peers"]`. It took 3 to 7% more cores. The differences in p99 are within what the network's stalls cause.

| Layout, offered a second | Plain: p50, p99, ms | Cores | TLS: p50, p99, ms | Cores |
| --- | --- | --- | --- | --- |
| `node`, 380,000 | 4.8, 18 | 39.1 | 5.0, 26 | 40.4 |
| `host`, 380,000 | 3.6, 11 | 26.6 | 3.7, 18 | 27.9 |
| `host`, 4,560,000 | 4.4, 13 | 30.7 | 4.6, 12 | 32.7 |

## Fewer and more machines

Node layout, with groups, keys, connections and load machines in proportion. The runs on 10 and 20 machines took 15 s.

| Servers | Keys | Offered, a second | p50, p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 10 | 12.5 million | 95,000 | 4.2, 12 | 9.5 |
| | | 285,000 | 4.5, 11 | 9.9 |
| 20 | 25 million | 190,000 | 4.4, 15 | 19.1 |
| | | 570,000 | 4.9, 19.5 | 20.2 |
| 40 | 50 million | 380,000 | 4.8, 18 | 39.1 |
| | | 1,140,000 | 5.1, 17 | 41.4 |
| 600 of one core, for 40 s, **release 0.1.0** | 49.8 million | 380,000 | 9.2, 53 | Not measured |

In that run of release 0.1.0, no answer was wrong, 1.2 million keys read back, and `verify` passed 406 million events in 47 s. The network was slow to connect at first.
For over 30 s the load machines could not reach one leader, while its followers could. It kept the lead, so that group served nobody, and the preload gave up on 205,000 keys.

## What would limit 10,000 nodes

This is reckoned, not measured, for 2,000 groups of five. A host's links do not grow with the cluster: it has 4 in the node layout and 8 in the host layout.

| Limit | Why | What would lift it |
| --- | --- | --- |
| The hottest key | One core serves it. At 5% of the load, it bounds the whole cluster, whatever the size. | Nothing in this design |
| Leader hints | A new leader sends a datagram to every host. After a power cut of all, that is 20 million. | Spreading them by gossip |
| The cluster file | It has 180 bytes for each node, and every process parses all 1.8 MB. `replace` sends a roster of that size to every host. | Sending one change to each machine |
| `status` | It makes one request to each host, 256 at a time. | One for each machine |
| The slot map | `CLUSTER SLOTS` names every node, and clients fetch it again after a redirect. A group has 8 or 9 of the 16,384 slots, so shares differ by 12%. | Fixed by the protocol |
| `verify --remote` | One process compares all messages. It spent 79 s of CPU on the 453 million of 600 nodes in ten minutes. For 10,000 nodes that is 2.2 cores and 600 MB/s, in rounds that wait for the slowest machine. | One such process for each run of groups |

## Not run

- 600 machines with the present code.
- Real disks and networks, and round trips above 2 ms.
- Any other store on these machines, and more than 600 nodes.
