# Flushes that wake no thread

**Problem.** At the headline the flusher took 6.1% of the hosts' time, and waking it another 0.9%. With no core spare, it also takes the core from a loop twice for each flush.

**Choice.** The loop hands the kernel one direct write with `RWF_DSYNC` and `RWF_NOWAIT`, by Linux's AIO. The kernel signals the loop's eventfd once the write is durable. io_uring can do the same, but many containers forbid it.

| On over off, by [levers](levers.md) | Rate | Operations for each CPU second | Read p50 | Write p50 |
| --- | --- | --- | --- | --- |
| Headline on 8 cores of an idle machine, three runs, ±0.013 | 1.040, 1.034, 1.046 | 1.043, 1.031, 1.037 | 0.95 to 0.97 | 0.96 to 0.97 |
| 8 hosts on 12 cores, at 380,000 a second | | 1.021 ±0.006 | 0.96 | 1.02 |
| Pipelined; 4 KiB values. Crowded machine, ±0.035. | 1.02; 1.01 | 1.03; 1.03 | | |
| Ten machines | | 1.06 to 1.10 | p50 1.02 to 1.03 | |
| The prototype, ±0.04 | 1.06, 1.03 | | | |

## When the flusher still does it

| Case | Why |
| --- | --- |
| The file has other writes that no `fdatasync` has covered: a header, or a spill | `O_DSYNC` covers only its own bytes. |
| A segment has ended, or the write passes its size | That is more than one write, or the kernel would wait for it. |
| The flush serves under four nodes | A lone write keeps its old path, and a quiet host has nothing to gain. |
| Flushes have lately taken 10 ms | Submitting updates the file's times, which can wait for the file system's journal. |
| The kernel refuses, would block, writes short, or finds no room | The flusher writes every byte again, and its error tells a full disk from a failed flush. |

Any other error is a failed flush: the witness is erased, and the host stops.

**The cost.** A journal that hangs just as a busy host submits stops the loop, and not only its flushes. Its peers then see a paused host. That was not provoked.
The audit's hosts have at most three nodes, so they use the flusher. With the bound set to one node, `TestFaults`, `TestFailedFlush`, `TestFullDisk` and `TestOverload` passed.
