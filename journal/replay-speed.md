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

## Checking that is always on

**Problem.** The store had gained work, and `verify` took 14.0 CPU seconds for a million operations where release 0.2.0 took 8.0. A checker that always runs should take a quarter
of the servers' time, and keep up with one group at 500,000 operations a second.

The profile at the target's shape was flat. Of 26 s, about 7 were the closures themselves, 7 the collector and page faults, 3 the sorting of chunks by node, and the rest decoding, encoding, copying and digests.
So no single change could give much. These are pairs of runs at the same moment, on a machine with four times more work than cores. Such pairs differ by 10% with no change, and the recordings changed as the store did.

| Change | 120 groups | One group |
| --- | --- | --- |
| Steps are a graph of instructions over slots, and a node's events are copied side by side | 35.7 to 29.5 s | 18.4 to 14.9 s |
| With that: queues reuse their room, workers share compiled steps, and the heap's headroom goes by what is scanned | 40.1 to 30.5 s | 20.4 to 16.2 s |
| Invariants find their slots once, rounds are not small, and a sequence that is edited stays in place when it is appended to (90 groups) | 26.1 to 15.1 s | 11.4 to 8.9 s |
| Empty fields fold away, and only the fields that are read are loaded (90 groups) | 6.8 to 7.0 s | 4.8 to 4.5 s |

[figures-0.3.0.md](figures-0.3.0.md#the-cost-of-verify) has the result on a quiet machine. It is level with 0.2.0, with invariants on, and not the large gain that I aimed for.

| Option | Why not |
| --- | --- |
| Generate Go for replay too | Every machine that checks would need a compiler or a second binary for each version, and `--design` would need a build. |
| Use the generator's inferred types to unbox values | A wrong type would then be shared with the code that it checks. A test of a tag is cheap in any case. |
| Huge pages for the tables | 4.64 against 4.66 s of wall time for one group, and 6.7 against 6.0 s for 120. |

**Wrong guesses.**

| Guess | Found |
| --- | --- |
| Instructions would halve the time. | They saved a sixth. An operation takes 80 to 145 of them, at 4 to 9 ns each, and most of the time is in what they call. |
| Invariants that look at single entries are free. | Switching them on made the target's shape take 10.5 s for a million operations, against 0.2.0's 6.2. Each cut searched every slot, and 200 small rounds each found the cache cold. |
| More workers cost nothing. | 32 take 12 s for a million operations where 8 take 7, in both releases. So a follower that has caught up takes only as many as it needs. |

**Memory.** A snapshot transfer had taken `verify` past 9 GB. A table grew by copying itself, a checkpoint was read whole, one that was loaded became a sorted function first, and the collector doubled it all.
Tables are now in pages, and checkpoints stream. With 400,000 values of 1,000 bytes on five nodes, one of which lost its disk under writes, the checker's peak was 2.5 GB and a plain check's 2.9 GB. The nodes' peaks added up to 3.6 GB.

**Tables in invariants.** Each entry keeps what it adds to its table's digest, for 8 more bytes. Two nodes' tables are then compared in constant time.
