# Restarting in about the time that reading the state takes

**Problem.** A killed host with 3 million keys took 4 to 7 s to serve again, and hosts of 1.2 GB took 16 to 26 s after a power cut.
A rolling restart of 1,200 groups took minutes.

**The rig.** One host of three, with 15 nodes and 367 MB of checkpoints, was killed under 150,000 requests a second. Each run started
from a copy of that folder, with its files evicted from the page cache, and ended at the first `PONG`. A kill is as cold as a power cut,
since the log and the checkpoints are written past the cache. The 12 cores were otherwise idle, but the disk and the memory were
shared, and the machine's speed varied by a factor of two.

**Roofline.** The disk gave 1.8 GB/s to one reader, and 3 GB/s to four. So the state takes 0.12 to 0.2 s, and the 600 MB of log that
went with it 0.2 to 0.3 s more. Recovery used 6 s of CPU, of which most was on one thread.

## Steps

Each row adds one change. The rows down to the cores are three interleaved runs, and the machine sped up in the third.

| Change | Seconds | User CPU |
| --- | --- | --- |
| Before | 4.5, 4.9, 3.9 | 4.4 to 5.3 |
| Nodes replay side by side, a round behind the reader | 3.5, 3.0, 3.3 | 5.1 |
| The kernel reads ahead | 3.0, 3.0, 2.8 | 5.1 |
| The reader allocates nothing; the nodes' threads copy their chunks | 2.3, 2.1, 2.5 | 4.7 |
| Tables are read into pages that are made for them | 1.7, 1.7, 2.1 | 3.3 |
| Nodes hash their states side by side to boot | 1.6, 1.5, 1.1 | 3.3, 3.3, 2.1 |
| A core for each node, where a host otherwise has four | 1.4, 1.3, 0.9 | 3.8, 3.6, 2.1 |
| Checkpoints half the state apart: another folder, with 170 MB of log | 0.71 to 0.85 | 2.0 |
| Tables are read through one buffer | 0.60 to 0.77 | 1.7 |
| *Reverted:* rounds of a 48th of the state, in place of 2 MiB | 0.64 to 0.70 | 1.7 |

The last gained nothing, and raised the peak from 1.16 to 1.2 times the memory at rest. Its commit is "Size a replay's rounds by the state".
On four cores the result is 0.8 to 0.9 s, and on a machine with five runnable threads for each core 1.2 to 1.9 s.
Killed in a running cluster, the host took 0.68 to 0.91 s in one series of four, and 0.83 to 1.43 s in another, while other programs kept the disk busy.

A host of 1.2 GB with 510 MB of log took 3.3 to 3.5 s on four cores, and 2.7 to 2.9 s on twelve. Reading its files takes 0.6 s.
All its nodes led, so it had more to replay than a host of a real cluster.
On ten real machines, after power cuts under 95,000 requests a second, two hosts of 0.98 GB started in 4.0 and 5.0 s. That misses the aim of 4 s, and was not profiled.

## What the profile had hidden

- **Read-ahead was off.** A reader turns it off at the end of a live log, and took the end of every segment for that. So after
  the first segment it waited for each 512 KiB in turn. That shows as no CPU, and costs more the slower the disk answers. The checker read the same way.
- **A checkpoint's entries come in the order of their digests,** which is the worst for a table that grows by splitting pages.
  Their count comes first, so the pages can be made at once. That needed no new format.
- **Replaying side by side gained only a quarter at first.** The reader was then the limit: it made garbage of the whole log twice.

## Closer checkpoints

They are the only step that costs anything in calm. A host takes the short span only while its checkpoints would
come to under 16 MiB a second, and a round would take over 20 s. A fast log keeps the old spans, and its longer recovery.
One run of each, of 55 s at 150,000 requests a second, on three hosts with their checkers:

| Span | CPU of hosts, s | With checkers | Hosts' writes, MB/s | Read p99, ms | Write p99 | Write p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| Twice the state | 200 | 235 | 37 | 6.1 | 7.6 | 17 |
| Half of it | 200 | 240 | 62 | 8.5 | 10.0 | 27 |

A keeper fetches a checkpoint by a rule of its own, at up to 4 MB/s. It now has more to choose from, so a slow log's stream
can carry more, and its checker restarts from a later place. Neither was measured.

## Not built

| Option | Why |
| --- | --- |
| Starting each node when it is ready | Nodes share one log, and none may boot before its end is known and cut. They now all get there together. |
| Checkpoints of what changed | The writes of half a span touch nearly every page, so they would have to list keys, which is what the log does. It is also a new format for every reader. |
| Pages that load without parsing | It would tie the format to the table's layout. Much of what is left of loading is the kernel's clearing and copying of memory, which stays. |
| Keeping a table's digest up to date | Each write would hash the value that it replaces. |

Next would be to read the log while the checkpoints load, and to split the loading of one very large node.

## Stopping

A host that stops saves every node. Each checkpoint waited for its own flush, a flush of the folder, and a listing of that.
Up to 16 are now written at once, if the disk's budget has room for them, and get their names together.
With 1,200 groups on five hosts of a busy machine, `restart` took 47 s with one at a time, and 16 s with 16. It took 112 s
while each listing also read the size of every checkpoint.
