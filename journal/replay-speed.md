# The speed of replay

**Problem.** A billion events took 84 to 94 s on 32 cores, and the goal is 60 s. The evaluator may share no code with the generator, and may not know the store.

The test was one recording of 120 groups: 116 million events, 4.5 GB, checked on 8 cores of a machine that other work kept busy. Runs of one binary differ by up to 15%,
so only the first and last rows, which alternated four times, are more than a hint. Each row includes those above it.

| Change | CPU, s |
| --- | --- |
| None | 82 to 86 |
| Nodes take turns in one compiled copy for each worker; a small value is kept in one block that the collector does not scan; a node's next chunks are touched together | 76, 77 |
| The rest of a step is compiled for each form of record, so that a field is a slot and a test of a message's type folds away | 65, 70 (with huge pages) |
| Puts in a table wait until it is read, and go in 16 at a time; the items of a queue share blocks | 61, 62 (with huge pages) |
| No huge pages, and the collector's default | 50 to 57 |

That is 1.6 times, where I aimed for 2. What remains is flat: no function has more than 7%.

**Wrong guesses.**

| Guess | Found |
| --- | --- |
| Huge pages help a heap of tables. | They did when advised before first use (77 to 65 s, one run). Collapsing a growing heap, as a host does, saved 2 s and cost 5 to 12 s in the kernel. |
| Workers share cache lines. | One worker took 59 s where eight took 65. |
| Larger rounds keep a node's data in the cache. | 16 MiB a log was no faster than 4. 1 MiB was slower. |
| Calls of closures are the cost. | Deciding comparisons of slots in one loop, with no call, changed nothing (52 to 53 s against 53 to 55). It was dropped. |
| The readers wait for a core. | Yielding between nodes changed nothing: 7.3 to 7.5 of 8 cores were busy either way, cold or warm. It was not tried on 32. |

**Blocks that are not scanned.** A block may point only into itself and at symbols and record shapes, which are never freed. One block for a tree that also points
at older values was ruled out: a live part keeps its dead siblings, they keep older blocks, and `x := <<new, x[1]>>` would never free anything. For a like reason a value that leaves a queue
for a variable or a table is copied out of the queue's block.
