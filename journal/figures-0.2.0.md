# The figures of release 0.2.0

These runs stood in the manual of release 0.2.0. They are of that release, or of [code shortly before it](scale.md#commits), unless a section says otherwise.
[docs/figures.md](../docs/figures.md) has the current figures.

## `verify`, and the cost of recording

These figures are of release 0.2.0.

Two recorded runs of the store had 120 groups of 5 nodes in 10 processes, one million keys, and 21% writes of 100-byte values. No segment was deleted.
Both pass with `--lost=-1`. They were checked on an otherwise idle virtual machine of 32 AMD EPYC cores.

| | Full run | Short run |
| --- | --- | --- |
| Client operations | 245 million, and ten seconds of warming up that were not counted | 24 million |
| Processes killed, and paused for 2 s | 5, 5 | 1, 1 |
| Events | 1,296 million | 123 million |
| Log | 47.8 GB | 4.9 GB |
| Bytes per client operation, over all five nodes | about 186 | 204 |
| Bytes per event beyond keys and values | about 9.0 | 9.0 |
| Time to verify, page cache cold (two runs) | 45 s, 40 s | 6.1 s, 5.8 s |
| Time to verify, page cache warm | 33 s | 4.9 s |
| CPU time | 870 to 970 s | 90 to 101 s |
| Peak memory | 5.4 to 5.6 GiB | 4.1 to 4.5 GiB |

The full run meets the goal of 60 s within 16 GiB. It misses the target of 8 bytes per event. A written value is stored once on each node.

```sh
instep up designs/kv --dir D --groups 120 --layout host --hosts 10 --retain 100000 --unchecked
instep load --dir D --keys 1000000 --preload --duration 0s
instep load --dir D --keys 1000000 --connections 480 --pipeline 4 --duration 20s   # 10 times, with one fault in each
instep verify --dir D --lost=-1
```

The recording is also the write-ahead log, so it has no switch. Its cost was measured against a patched build that takes no digests and logs only the steps that
write a durable variable. That build cannot recover. These are closed loops of 8 s on 8 cores, three runs of each in turn (`--quick` in [the benchmark](../bench/README.md)).

| Case | Recording, a second | Without | Cost, by the medians |
| --- | --- | --- | --- |
| 2,000 connections, no pipelining | 345,000 to 404,000 | 350,000 to 393,000 | None that shows |
| Pipelined | 2.55 to 2.90 million | 3.00 to 3.02 million | 8% |

## TLS on one machine

The table has the cost of `--tls clients,peers`, in thousands of operations a second, from three closed-loop runs of 4 s each. The cluster was
`--groups 12 --layout host --hosts 5` on four shared AMD EPYC cores, with its folder in memory. The load had two more cores, which may be what limits it.

| `instep load` with | Plain | TLS |
| --- | --- | --- |
| `--connections 240 --pipeline 1` | 177–195 | 147–180 |
| `--connections 48 --pipeline 64` | 1,186–1,451 | 1,189–1,323 |

## Cores and memory

`--cases processes,idle,idle-hosts,memory`, on [code shortly before release 0.2.0](scale.md#commits). The `processes` runs lost up to 0.85 cores to the hypervisor.

| | instep | Beside it |
| --- | --- | --- |
| 600 processes at 380,000 a second with 5 ms batches, cores | 21.5 (21.4–21.9) | The floor: 18.2 (17.6–18.3) |
| Write p99 then, ms. All share one disk. | 233 (227–248) | The floor: 86 (78–105) |
| Read p99 then, ms. The store's reads wait for earlier writes on their connection. | 231 (225–246) | The floor: 12 (8–12) |
| 600 idle processes: cores; resident memory, summed | 2.95 (2.58–3.07); 9.5 GiB | |
| 600 idle nodes in 8 hosts | 0.29 (0.24–0.31); 246 MiB | The peer: 0.15 (0.15–0.17); 304 MiB |
| Resident bytes for each key and replica, beyond key and value | 35 (35–39) | The peer with `GOGC=25`: 73 (72–73) |

## Splits

`--cases split,split-slow --hold 6s`, on the same code. Latencies are at 100 operations a second.

| | `--no-split` | Flush split alone | All splits |
| --- | --- | --- | --- |
| Writes a second | 3,540 (3,413–3,540) | 596k (570–646) | 750k (678–922) |
| The same with 5 ms added to each flush | 171 (149–171) | 239k (219–260) | 485k (477–491) |
| Write p50 then, ms | 18.9 (18.4–19.2) | 12.7 (12.4–12.8) | 6.7 (6.5–6.9) |
| Read p99 then, ms | 28.9 (27.4–30.5) | 14.5 (14.3–15.1) | 0.8 (0.7–1.0) |

## The tool

Seconds, on the same code, apart from the store's checks. Go's cache had already compiled each design, so a build after an edit takes longer.

| Command | Small | Large |
| --- | --- | --- |
| `check` | `tickets`, 7,169 states: 0.04 (0.04–0.05) | The store's 21 checks, its splits and its compilation, as `build` runs them after an edit: 86 and 98, in two runs of the store midway to 0.3.0 |
| `build` | `tickets`, with its check: 0.9 (0.9–1.0) | The store, whose checks have passed: 1.4 (1.4–1.5) |
| `up` | One group: 1.05 (1.04–1.33) | 600 processes: 3.8 (3.1–4.0). 600 nodes in 31 hosts: 1.4 (1.4–1.4) |
| `verify` after that and `down` | 0.06 (0.06–0.06) | 600 processes: 0.74 (0.68–0.74) |

The aim for the store's checks and splits is 60 s, which those two runs miss. They spent 72 and 81 s before the splits, and kept 11 to 12 of the 32 cores busy.
On 8 EPYC cores the checks and splits take 100 s, and 629 s of processor time. That is one run, at a later commit
than the table's other figures, and `kv.cfg` had 14.8 million states. The store's [mutants](../docs/store-model.md#mutants) have their own figures.

## Faults

One run of 3 groups in each layout, on 6 cores beside other work, on [code shortly before release 0.2.0](scale.md#commits): `instep chaos --dir D --duration 5m`.

| | A process a node | 5 hosts, with `INSTEP_CLIENT_THREAD=on` |
| --- | --- | --- |
| Rounds of faults | 101 | 87 |
| Commands that Porcupine checked, and accepted | 485,535 | 436,212 |
| Further answers checked, none wrong | 6.0 million | 6.0 million |
| Worst outage after one fault of a leader | 1.28 s | 1.19 s |
| Worst outage with several faults at once | 1.17 s | 1.15 s |
| Worst outage of a whole group, with the time for which it was down | 5.7 s | 6.8 s |
| `verify` | gaps, no bad event in 25 million | gaps, no bad event in 16 million |

Most outages are near 0.5 s. A leader that can send and not hear takes about 1.2 s to be replaced. The runs wipe and damage disks, which is why `verify` finds gaps.
A long run of [the audit](../audit/README.md) on that code made 393 faults under 7.6 million operations, and broke no promise. Its worst failover was 0.69 s.

On code midway to 0.3.0, eight of ten long tests of the audit passed, and none found a lost write or an illegal history. In one, [replies on a host's address](../docs/limits.md#the-store) were late.
In the other, a host booted `intact` on an old copy of its disk, probably because its tail completed the log. At that time the log had met power cuts only in the simulator.
