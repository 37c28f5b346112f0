# One throttle

**Problem.** Eight things held one loop back, from five files in three packages and the gateway. Nobody could say what a host does under load without reading them all,
and they met by accident: a fixed pace also stopped a host from noticing queues, and the gap between flushes and an epoch's length were two variables with one formula.

| Was | Where | Now |
| --- | --- | --- |
| A pace of 12 times the wait for a core, after turns with several requests | `tune`, `serve`, `host` | One `pace`, the larger of the two, set at each tick. It follows a turn that took several requests and did not fill its packets. |
| A pace of 60% of the queueing beyond 5 ms, after turns with small packets, but not for a lone follower | `host` | The same |
| The gap between flushes, from the last flush's nodes | `tune`, `host` | One `period`, smoothed |
| An epoch's length, which was that gap smoothed | `host` | The same |
| Admission, and the loss of large messages | `wal`, `host` | `room` and `sheds`. The log only says how many bytes have gathered. |
| The disk's stall | `wal`, `host` | `isHalted` |
| The collector's brake, inside the log's `End` | `wal` | `holdBack`, between turns. A turn's outputs now leave before the wait. |
| The gateway's line | `redis` | It stays. It stops no turn and no flush: it decides which of one node's connections is read next, which the host cannot see. |

`internal/engine/host/throttle.go` has every threshold, and [the manual](../docs/runtime.md#under-load) has what happens at each. A table and a recovery still call the brake themselves, since one step can allocate without bound.

## Options

| Option | Why not |
| --- | --- |
| One feedback loop on latency, with one output | The two intervals are tuning, and may be wrong. The bounds keep a host alive, and must hold at once and without an estimate. |
| One level of intake, where each level has the limits of those below it | Written first. A host that waits a few milliseconds for old log to be deleted would then drop its leaders' entries, and fall out of step. |
| The pace as a share of the period | A period is long when many nodes write, whether or not cores or packets are scarce. A pinned host with turns of 500 µs held 0.81 of its rate. |

## What changed in behaviour

- The pace for cores no longer follows turns with full packets. The pace for queues no longer follows turns that only answer peers.
- An embedded host now follows queues too.
- In the ratchet, steps, messages, packets and instructions moved by under 2%.

## The period's length

At the headline on six cores, each drawn by itself against the limit of 3 ms:

| Limit | Closed loop, ±0.012 | Write p50, ±0.017 | Read p50, ±0.012 | Rate within 20 ms, about ±0.03 |
| --- | --- | --- | --- | --- |
| 2 ms | 1.002 | 0.94 | 1.04 | 0.97 |
| 4.5 ms | 0.992 | 1.07 | 0.97 | 1.03 with 4 ms, for a write p50 of 1.11 |

The optimum is flat. An epoch also lasts until its flush has ended, which took 1.1 to 1.6 ms here, so the shorter limit gave only a tenth more flushes. It stays at 3 ms.

## On ten machines

Each brake was drawn by itself there, with one host on each machine of 4 cores. The figures are on over off, ±0.015.

| Brake | p50 at 95,000 a second | p50 at 1.5 million | Now |
| --- | --- | --- | --- |
| Epochs, while round trips wait in queues | 1.17 for writes | 1.12 | A host with such queues holds no writes. Its flushes keep their period. |
| The pace for cores | 1.04 | 1.10 | Only a machine with more hosts than cores has it. The loop had waited behind the network's threads while other cores idled. |
| The pace for queues | 1.00 | 1.00 | It stays, for overloads. |

Both changes cost processor time on cores that are idle then: about 12% and 7% in earlier runs.
