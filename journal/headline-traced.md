# Tracing the headline's loss

**Problem.** Without the copy and the checker, the headline was 11 to 13% behind release 0.2.0, and [the cause was not known](headline-losses.md).
The loss is now traced. It is in the hosts' own code, spread over many functions, and most of it remains.

All figures are from otherwise idle virtual machines of 32 EPYC cores, unless they say otherwise. Ranges are two standard errors.

## It is not more work of any kind

One start, 8 rounds. Counts are for each operation, and segments include the load's.

| | `--no-check` | Also `--no-copy` | Release 0.2.0 | Peer |
| --- | --- | --- | --- | --- |
| Thousands of operations a second | 384 | 393 | 452 | 378 |
| Steps | 3.1 | 3.1 | 4.4 | |
| Messages between nodes | 1.27 | 1.27 | 1.25 | |
| TCP segments | 2.28 | 2.24 | 2.22 | 2.14 |
| Context switches | 0.086 | 0.079 | 0.071 | 0.078 |
| Bytes of log | 173 | 171 | 187 | |
| Operations in a turn | 26 | 26 | 25 | |

With the balancer's moves switched off, the rate was 1.02 (0.94–1.10) of that with them. With 16 threads of load in place of 8, both releases were 9% slower, so the load is not the limit.

## It is time outside the kernel

The kernel's time for an operation is alike in all versions, so the ratio of user time to system time compares them, and it varies less than a rate.
In this start each rate times one plus that ratio is the same within 3%: time that the hosts save becomes rate in full.

| Version | User time over system time | Thousands a second | Memory in huge pages |
| --- | --- | --- | --- |
| Release 0.2.0 | 0.375 | 424 | 62% |
| With digests of outputs, fair choices and budgets (`b97b35a`) | 0.446 | 412 | 52% |
| With batches, the log's tail and carried digests (`856de63`) | 0.486 | 397 | 46% |
| With requests that wait for the disk (`402786a`) | 0.497 | 396 | 25% |
| The divided design with packed entries, without the copy, in three clusters | 0.527, 0.572, 0.578 | 390, 373, 360 | 4 to 7% |

No one change is the cause. These are nanoseconds of the servers' cores for each operation, callees included, from one profile of 3 s each.

| | `--no-check` | Release 0.2.0 | Peer |
| --- | --- | --- | --- |
| Sends to clients and peers, in the kernel | 9,750 | 10,120 | 9,340 |
| Receives and polling, in the kernel | 2,170 | 2,310 | 2,090 |
| Writing and flushing the log, in the kernel | 1,000 | 1,250 | 760 |
| Sending and keeping the copy, in the kernel | 620 | 0 | 0 |
| Idle | 340 | 310 | 1,800 |
| All code outside the kernel | 7,710 | 5,520 | 5,530 |
| Of that, running nodes | 4,350 | 3,120 | |
| Of that, `Take`, which now also prefetches for its reads | 820 | 440 | |
| Of that, choosing a branch | 240 | 100 | |
| Passing on outputs | 590 | 420 | |
| Reading peers' frames | 580 | 410 | |
| Reading requests | 460 | 320 | 360 |
| Asking each node's port for orders | 60 | 0 | |

A turn runs about 3,500 cache lines of code on the state of dozens of nodes, after the kernel has served the sockets. So a step costs 1.4 µs, and no function has much over 3% of the user time.

## What was mended

| Finding | Change | Effect |
| --- | --- | --- |
| A host that idles for 30 s gives memory back, which breaks up its huge pages, and none was made again. In a paired run that hit whichever store had waited. | They are made again once the memory is in use. | Two clusters of one start, with 6% and 64% in huge pages, had ratios of 0.574 and 0.524. The second also collected more often. |
| Planning a copy parsed each checkpoint's name three times for each node. | It parses each once, without `Sscanf`. | It was 1.4% of the pipelined profile. |
| Each node had its own tables of branches. | A role's nodes share them. | Their misses were 1.6% of user time, on a busy machine. |
| A peer's answer that came while clients were being read waited for the next turn. | A busy poll looks twice. | See below. The peer has it too. |
| A flush costs about 160 µs. | Flushes of many nodes are up to 3 ms apart, not 2. | See below. The peer has it too. |

## What was tried

One cluster ran under one closed loop, and read its settings from shared memory. Every 60 ms it got another combination of them, so each sample counts for each setting.
Effects that should be nil, those of pairs of settings, came out within 0.6%.

| Setting | One start, 1,792 samples | Another, 560 samples | Kept |
| --- | --- | --- | --- |
| A second look at the sockets after 16 were read | +1.6% | +0.7% | Yes |
| Half as long again between flushes | +1.6% | +2.1% | Yes |
| A second round for reads after 1 ms, on any network | +1.2% | | No: [an earlier run](failover.md#overlapping-rounds) had a worse p99. |
| Each node gets requests at most every 1.5 ms | −0.3% | | No. At 3 ms it saved a fifth of the steps and a quarter of the messages, and gained nothing. |
| The flush is started after the turn's sends | +0.2% | | No |
| One call that writes and flushes | −0.8% | | No |
| The flush thread stays on its loop's core | | +0.4% | No |

A third run had too few samples to resolve anything: 1.06 (1.01–1.13) for the second look, and 1.05 (1.00–1.10) for second rounds. On a busy machine the first two settings gave +1.6% and −0.8%.
Reno on the clients' sockets gave 1.01 (0.96–1.07), and `SO_RESERVE_MEM` 0.99 (0.90–1.09). The program's text in huge pages was the cluster with 0.578 above.

**A wrong guess.** Of the user time's samples, 44% fall on 100 instructions, mostly first reads of a small object. So prefetching should have helped.
Each turn drew one setting, on a busy machine, and the loop's thread took these nanoseconds for each request:

| Nothing, twice | The next node's variables | Its scheduler and buffers | Mailboxes, in passes over a turn's messages | The next connection | All four |
| --- | --- | --- | --- | --- | --- |
| 16,280 and 16,450 | 16,390 | 16,240 | 16,020 | 16,320 | 16,190 |

Those samples went, and the time hardly fell. The mailboxes' 2% shrank to 1% beside the others, so none was kept.

## A lone read

It waits for two sends of the copy, the leader's and a follower's, since each must go before the message that it covers. Each took about 8 µs. With the copy switched off in the same cluster,
on a busy machine, a read's p50 fell from 183 to 165 µs, or to 0.90 (0.84–0.97). The peer's was 164. So the copy is the whole gap. Reno on its socket changed nothing.

Corking the copy's bytes until the message has left would hide those sends, and open a gap at a power cut in between. Only [carrying](copying-logs.md#two-ways) the bytes on the message avoids both. It was not built again.

## Where it stands

Paired closed loops, one start each. The first lacks the longer gap between flushes. In the second the hypervisor held the cores back for 18 s in all, against 1 s in the first.

```sh
cd bench && go run . --paired --rounds 12 --cases headline --try instep --try 'instep --no-check --no-copy' \
    --try 'instep source=RELEASE' --try 'etcd hosts=-1 --pin --no-keep-slot --gap'
```

| The defaults' ratio to | First start, 12 rounds | Second start, 16 rounds |
| --- | --- | --- |
| Their own rate, thousands a second | 392 | 269 |
| The peer | 0.98 (0.94–1.03) | 0.92 (0.84–1.00) |
| Release 0.2.0 | 0.84 (0.80–0.90) | 0.79 (0.74–0.83) |
| Neither copy nor checker | 0.96 (0.92–1.01) | 0.91 (0.85–0.97) |

So these starts do not show the gains above, which are smaller than the differences between starts.

| The copy alone, as a ratio to no copy | Runs |
| --- | --- |
| Rate of `headline` | 0.98 (0.93–1.02) when switched within one cluster, and 0.98 (0.91–1.05) between two |
| Rate of `pipelined` | 0.82 (0.72–0.93) and 0.82 (0.72–0.93). Before the mend of its planning, four rounds gave 0.95 (0.78–1.16). |
| A lone read's p50, with the checker on both sides | 1.21 (1.09–1.34), in a start in which it was 1.23 (1.16–1.31) times the peer's |

In the pipelined profile, sending the copy took 45 ns of an operation's 1,450, and keeping it 44. That is a third of what the rate loses, and the rest was not traced.
Of the keeper's share, 17 ns are the read from the socket, which `splice` could spare if the keeper did not have to find the blocks' frames.

To reach 1.25 times the peer, a quarter of all time must go. That is two thirds of the time outside the kernel, which would leave half of what the peer and release 0.2.0 take there.
