# Checking the way from a log to its verdict

**Problem.** Copying, deleting and checking a log is a distributed protocol. In release 0.3.0 nobody had checked it, and its long gaps were first seen on 40 machines.
The new one was modelled while it was being written, and its code was then run from seeds.

| Check | Has | Lacks |
| --- | --- | --- |
| The model, `selftest/streammodel` | One host, two checkers, every order of their steps | Bytes, several nodes, thin streams, a copy that gives up its bases |
| The simulator, `selftest/streamsim` | The real log, source and copier, with two hosts and two checkers | The real follower and `watch`, for which small stand-ins act |
| The follower's test, in `trace/verify` | Generated code on real hosts, the real copier and the real follower | A second keeper, and faults that overlap. The follower runs by the real clock, so a seed fixes only the faults. |

## What they found

All of these were in the first version of the new keeper.

| Mistake | Gave | Found by |
| --- | --- | --- |
| A keeper asked the others only when the host lacked the end of its copy. One that lost power with its host has a shorter copy, and never asked. | A gap from one power cut, on five machines | The model, and then the simulator |
| It passed over another's live copy that was no longer than its own | A gap from one lost disk | The model |
| After a power cut, the disk is lost while the new part has only the past. The first part's "was live" then spoke for both. | A wrong pass | The model |
| It ignored lost branches before its own last part, even one that it had never asked about | A wrong pass, after three faults | A random walk of the model, the 83,775th |
| A part that ended as dropped could still say that it was live | A wrong pass, after three faults | A random walk |
| The copy was trimmed by a report that no other machine had | A gap from the checker's power cut | The model |
| A stream that began again offered no messages, so the next starved and began again, without end | No live copy, with no fault at all | The simulator, in its first run |
| After a pause, an old notice in the socket made the copy live | A wrong pass | The simulator, in 1 storm of 150 |
| How far a part had been judged was worked out once, before the new branch had arrived | Events replayed silently | The simulator's stand-in had it, and the follower had the same shape |
| Short of disk, a copy gave up its bases as soon as a new worker reported its old pin | A gap, or a check that never starts | The follower's test |

The model cannot find the last four: they are in what it leaves out.

## The model

My first version followed the design's prose. A part knew where it forked, and a worker looked for the part that held its mark. Each counterexample added a special case: a mark beyond every copy,
a mark that only a returning disk has, and so on. The second has one rule, *judge what is later than the mark*, and asks only at a break whether anything shows where the log ended. The special cases went.

| Search | States | Result |
| --- | --- | --- |
| One step, one checkpoint, one fault of any kind | 64 million | ok |
| The same, with the first checker on the host's machine | 30 million | ok |
| No step, two faults | 23 million | ok |
| Three steps, two checkpoints, three faults, in both placements | 600,000 walks | ok |

The first three ran before the two mends that the walks led to. CI searches about 3 million states and takes 4,000 walks, and each of 13 planted mistakes must break its promise.

**Two promises had to be weakened,** since no keeper can know the facts:

- A host that is cut off, goes on, and then loses its disk looks like one that lost it at once. A gap follows only if another node read from it.
- An old disk after a reboot looks like a power cut, unless a copy that can be reached goes beyond it.

I first made every part that was not live a gap. A power cut of a host together with its checker then never passes. Each block says how far the log had been flushed, so a fork that took none of that counts as a power cut.

## The simulator

With a mistake put back, this many of CI's 48 runs fail:

| Mistake | Runs |
| --- | --- |
| Messages are offered only on thin streams | 48 |
| Ended parts are deleted at once | 7 |
| Other keepers are never asked | 3 |
| The old notice, trimming by one pin of the two, a live copy that vouches for nothing, a pin without its branch, a copy that always says it was live | 0 |

So seeds find the rare mistakes only by the hundred, and each has a direct test in `mirror` too.
My first oracle excused a loss whenever the keeper's own status said "was live", which is circular. It now keeps its own account of how each stream ended.

At the end, 500 seeds of each of the simulator's two tests passed, and 40 of the follower's.
