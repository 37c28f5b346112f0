# The simulator

It replaces only `netio.Net` and `wal.Disk`, so the host, the gateway and the generated code are the real ones.

## A long run

Commit a2be91b, `go test ./internal/storesim -run TestStore -v -timeout 0 -seeds 50000`, on 6 cores of a shared machine. No seed failed.

| Nodes | Seeds | Time | Per seed: operations sent, answered | Faults | Events checked | Slowest recovery, simulated |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 50,000 | 12 min | 1,397, 1,247 | 18.9 | 5,901 | 5.95 s |
| 5 | 50,000 | 15 min | 1,460, 1,302 | 19.2 | 9,536 | 6.35 s |

Four in five recordings had gaps. Half the seeds keep so little log that segments are deleted, and most draw a fault that loses events.

## What it found

- A torn block in an overgrown segment was taken for damage (see log-writes.md).
- The trace checker forgot a boot's messages too soon if a node was killed more than 16 times in one round, and reported a false gap.
- Its first "lost write" was the harness's own: a client's last write was still in flight when the history was judged.

It found no bug in the store's design.

## What it can catch

Bugs planted in the store, with 1,500 seeds each, at commit db7f6b2. Each catch was Porcupine's.

| Bug | Seed |
| --- | --- |
| Request ids missing from the snapshot | 2 |
| A restarted node is sure at once | 28 |
| An early acknowledgement | 71 |
| A read without a round | 148 |
| A read before the leader's first commit | 404 |
| A leader counts its unflushed entry | 580 |
| Any join entry makes a node sure | not caught; an earlier mix of faults caught it at 1,289 |
| A read on an earlier round | not caught |
| Committing an older term's entry by counting | not caught |
| A late append cuts the log | not caught |
| An unsure node votes without being named | not caught |

At first even the read without a round survived 1,500 seeds. The guess was that a leader that is cut off resigns on its own
timer before another is elected, and that its clients were all stuck on writes. Skewed clocks and a client that only reads
caught it at seed 825, and cutting off one machine alone more often caught it at 148.

## Speed

Parsing the schema, which each segment and checkpoint repeats, took about half the time. Parsing each text once took 60 seeds
from 23 s of CPU to 8 s, and real recoveries gain the same way.
