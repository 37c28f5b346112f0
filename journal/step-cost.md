# The cost of a step

With pipelined clients the generated store lost to the hand-written one, and its profile was flat. The aim was
less CPU for each request, in every design, with the same formats, digests and checks.

All figures are from a shared machine with a load average of 30 to 80 on 32 cores, and no hardware counters.
One binary's runs differ by a factor of two, so binaries were run in turn.

## What the profile showed

A profile by instruction said more than one by function. The hottest instructions in the generated steps were
16-byte loads of records just written in 8-byte parts: Go copies a struct of more than four words through the
stack, even for an inlined method with a value receiver. Searching the map of connections was 2.5% of a cluster's time.

The larger finding came from counting, with 4 requests to a batch where the benchmark had only 256. About four attempts
in five blocked, most on their first guard, and each paid for a mark, two dispatches, a `defer` and a rewind.

## What was kept

- Operators take records and logs by pointer. A `with` name points into its sequence, if the step is done with it before
  it edits a container that the name reads. Values that hold a table are still copied, because sharing one writes to its place.
- Queue items, outputs and messages are filled where they lie.
- A map's root remembers where its last key was. A shared root is never written, since threads share constants.
- `Machine.First` tests the leading guards of the woken branches in the scheduler's own order, and whether a link or a port
  is empty. It stops at the first that passes, so it evaluates no guard that an attempt would not have.
- A fault gets its position in the node's one `recover`, not in a `defer` in each step. The first `First` had its own
  `defer`, and too many returns for Go to open-code it: `nextDefer`, `start` and `gorecover` were 4% of the profile.
- A table reads an entry's header once for each lookup or overwrite. A page's header is padded to 128 bytes.
- Short lengths have fast paths in `wire` and in the gateway.

`BenchmarkStore`, in nanoseconds for each request on all five nodes, 21 short runs of each binary with `GOGC=400`:

| Writes | Batch | Before: least, median | After: least, median |
| --- | --- | --- | --- |
| 0% | 256 | 310, 372 | 260, 339 |
| 21% | 256 | 601, 737 | 498, 766 |
| 100% | 256 | 1,541, 1,914 | 1,212, 1,716 |
| 21% | 4 | 2,000, 2,407 | 1,444, 1,745 |

A cluster of 5 hosts on 6 cores, with the load on 2 others, three runs of 4 s:

| Case | User CPU for each request, ns: before | after | Thousand requests a second: before | after |
| --- | --- | --- | --- | --- |
| 1 group, pipelined | 1,341, 1,168, 1,363 | 1,197, 1,291, 1,182 | 714, 1,106, 1,016 | 920, 782, 831 |
| 120 groups, pipelined | 1,393, 1,544, 1,355 | 1,276, 1,200, 1,369 | 2,527, 2,425, 2,804 | 2,454, 3,004, 2,563 |
| 120 groups, 2,000 connections | 4,047, 4,607, 4,620 | 4,053, 4,349, 4,289 | 332, 366, 383 | 274, 362, 325 |

The medians of CPU fell by 11%, 8% and 7%, with ranges that overlap. These runs show no gain in throughput: two of its
three medians are lower. The gap to the hand-written store, a factor of 1.4 to 1.6, is not closed by this.

## What was tried and dropped

| Option | Least time at 21% writes, without and with | Why not |
| --- | --- | --- |
| Profile-guided optimisation, with the benchmark's own profile | 850, 836 | At most 6% in any case, and a profile fits one design |
| `-gcflags=-l=4` | 524, 509 | Within the noise |
| `GOAMD64=v3` | 524, 603 | No gain |

The guess that better inlining would give the most was wrong. The first profile of a cluster also misled: without
`--preload` the tables were still growing, and their copies stood at the top.

## What is left

With 120 groups and pipelining, after the first of these changes: copying 8%, a table's cache misses 7%, the collector 4%, hashing 3%.
The copies are spread over many callers, none above 1%. Not tried: passing a
key's digest on to the table; decoding entries straight into the log;
a loop in place of a retry for each member of `with p \in S`.

## Results in place

The hottest instructions of a read were still wide loads of narrow stores, now where an operator's record went to its caller: 40% of `ReadReply`.
I edited the generated store by hand first, to see whether the generator was worth changing. Nanoseconds for a read on all five nodes, least and median of 15 runs in turn:

| Code | |
| --- | --- |
| As it was | 149, 151 |
| Operators write a record result through a pointer (kept) | 131, 133 |
| Also the queue's item filled field by field, where it lies | 127, 128 |

The last was left out: it needs the digest to be taken after the edit, and copying field by field is worse for a wide message. With the generator changed, and a busier
machine, reads took 174, 185 before and 149, 168 after. Writes did not change: 1,089, 1,149 and 1,112, 1,178.
