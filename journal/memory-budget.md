# A memory budget, and pressure as an input

**The problem.** Nothing refused a write, so a full cluster was killed and could not restart. One follower with a hung disk made every
node keep up to 512 MiB of log: five hosts passed 1 GB in 28 s, with 8 MB of data.

**What is measured.** The design could add up its own bytes, but it cannot know the table's overhead, the queues or its neighbours in the
process. Resident size counts garbage, and does not fall after deletes. We chose the heap that the last collection found live, plus what Go
holds beside the heap. That is known only after a collection, which had two consequences. Near the budget the collector's headroom is cut to a
24th of it, or a host could grow by 100 MB between two readings. And a host that refuses writes allocates too little to collect, so the gauge forces collections.

**Levels, not bytes.** A number of free bytes would let a design plan, but the model would need an abstraction of it, and it would change at
every collection. Three levels need one budget in the model. The store copies the level into a variable in a step of its own, so requests
read no resource and the recording has only the changes.

**Sharing.** Dividing a cgroup's limit by the machine's hosts gives a fifth to a host that has its own cgroup. Counting the cgroup's
processes gives too much while one is down, and it then has no room to come back. So each host leaves a note of its cgroups' inode numbers,
and one without a note counts as inside.

**`OOM` and request ids.** A deposed leader could refuse an id that its successor has applied, and the client would believe that it never ran.
So a refusal of a request with an id waits for a round, as a read does. One without an id is answered at once.

**The hung follower** turned out to need no budget. It has received the entries, and only not flushed them, so the leader now cuts its log
by what followers say they have received. The five hosts stayed between 65 and 122 MB for a minute. The price is a snapshot if that follower then loses power.

**What else broke the budget.**

| Cause | Size | Now |
| --- | --- | --- |
| A slab of 256 strings kept 256 link frames | 4.6 GB for 0.4 GB of data | A slab serves 64 KiB of input. A slab of one item would also do, at an allocation for each request. |
| A delete, a size or a bucket during a checkpoint copied every written page | Up to the table again | Those work on the edits that are kept aside. |
| A page was rebuilt only once a quarter of it was waste | Deleting 15% of the keys freed almost nothing | A delete rebuilds at a sixteenth. |
| Recovery read 32 MiB segments whole | 204 MiB resident, in a budget of 192 | A segment is at most a 48th of the budget. |

With a budget of 700 MiB, five nodes took 483,000 values of 1,000 bytes, restarted six times, and peaked at 624 MiB.

**Found by the audit.** At `--memory 96`, a restart peaked at 96 to 108 MiB in most runs. With the first three changes below, it stayed within the budget in 8 runs of 8.

| Cause | Now |
| --- | --- |
| Restoring and replaying made garbage faster than the collector ran | Recovery waits for a collection when it nears the budget. |
| Replayed entries kept the reader's whole window alive | Replay copies each block. |
| Huge pages brought back memory that Go had released | They are turned off above three quarters of Go's share. |
| A sequence that shared its buffer with a checkpoint kept its dropped entries until the next append. A full store appends nothing, so it answered `OOM` for ever. | Such a sequence is copied once enough of its front is dropped. |

**A refusal behind a `MOVED`.** The audit saw a write get `MOVED`, and a later write of its connection `outcome unknown`. That one was to be refused, so it waited with the reads,
which a deposed leader drops first. Both answers were true, but the docs promise `MOVED`. It now waits for the writes ahead of it, and so do the reads that are
queued behind it. The clients' model still tolerates the weaker answer, so only the audit guards this.

**The scenes at release 0.3.0,** seven at once on a busy machine. In each, every group served at the end and every acknowledged key was present.

| Scene | Result |
| --- | --- |
| `out-of-memory`, with `--memory 700` | 484,500 keys. Three restarts peaked at 587 to 620 MiB, which is 1.13 to 1.17 times the size at rest. |
| `hung-follower-oom`, with `--memory 1000` | Hosts held about 175 MiB after a minute. The verdict was `gaps`. |
| `snapshot-under-load` | The wiped node caught up in 13 s, with no election. `verify` took 4.7 GB and gave `gaps`: 15,195 messages were unrecorded. |
| `disk-full-own-recording`, `big-values-net`, `slow-readers` | `verify` passed. |
| `bit-rot-blast-radius` | Every group served after the restart. |

## A brake for the whole process

**The problem.** On loaded machines, `TestFullMemory` twice saw a host pass its budget of 96 MiB: 105 and 99. Sixteen runs, eight at a time on eight busy cores,
with a sampler inside each host, reached 93. That host's heap grew from 62 to 71 MiB during one collection, with 46 MiB live. So it was garbage, made while the collector waited for a core.
The host that reached 99 did so a quarter of a second after its copy's keeper died, when it reads its log again for other keepers.

| Source of garbage | Share of all allocations in that test |
| --- | --- |
| The table's pages. With values of 8 KiB, most writes move a page of up to 256 KiB. | 70% |
| Reading the log: for a copy that catches up, for the scrub, and for recovery | 14% |

**Wrong guesses.** A follower that is stopped again and again, and one with flushes of 450 ms, get large messages in bursts. Those runs, and runs with all threads but the loop's at a low priority, stayed at 84 MiB or less.

**Options.**

| Option | Why not |
| --- | --- |
| A lower limit for Go | It only moves the margin. Nothing bounds how long the collector waits. |
| A look at the heap in each turn of the loop | One step can make tens of megabytes of pages, and the copy and the scrub have goroutines of their own. |
| The old brake, which counted a replay's input | It missed the pages, which are many times the input. |

We chose one counter for the process. The table's pages, the log's reader and each recorded block add to it. After each 512th of the budget it looks at what Go holds,
and if that is a 32nd of the budget over Go's share, the caller waits for a collection. If the collection leaves more than the share, the next comes only after another 32nd,
so a design that outgrows its budget does not collect without end. The cost is an atomic addition for each block and each moved page.

**Result.** `TestTheBudgetHoldsWithoutTheCollector` switches Go's collector off. Hosts reached 317 to 635 MiB before, and now stay within 96. Six runs of `TestFullMemory` on the same busy cores peaked at 87.

## Recovery under an ample budget

**The problem.** The bound is 1.2 times the memory at rest. It held when the budget was near, and so in the scene. With the default budget, the first restart after a kill under load took up to twice as much.
Later restarts of the same folder took less, which hid the larger cause: to find the log's end, recovery read its last segment whole, and the blank one after it twice. Those are now read a piece at a time.
The rest was garbage. Recovery now waits for a collection whenever its garbage reaches a tenth of what is live.

One host, restarted from the same saved folder two to six times, on a busy machine. The figures are the peak over the least resident size in the next two seconds.

| Data | At rest, MiB | Before | Now | CPU before, s | Now |
| --- | --- | --- | --- | --- | --- |
| 400,000 values of 100 bytes | 76 | 1.91 to 2.12 | 1.12 to 1.16 | 0.6 to 0.8 | 0.7 to 1.3 |
| 15,000 of 8,000, in 2 groups | 144 | 1.36 to 1.51 | 1.10 to 1.15 | 0.9 to 1.2 | 1.3 to 2.0 |
| 1.5 million of 100, in 6 groups | 231 | 1.38 to 1.63 | 1.16 to 1.17 | 2.4 to 2.6 | 2.9 to 3.4 |
| 420,000 of 1,000, in 6 groups | 458 | 1.30 to 1.40 | 1.15 to 1.16 | 3.4 to 3.8 | 2.9 to 3.9 |

So a small recovery is up to about half as slow again, and a large one costs little more. It cost more at first:

| Try | CPU for the last row | Lesson |
| --- | --- | --- |
| Give all free pages back at each collection | 11 s, for a peak of 1.09 | They are faulted in again at once. They now go only if they pile up. |
| Collect on the recovering goroutine | 7 s | A forced collection yields after each span that it sweeps, and that goroutine is locked to its thread. |
| Collect at each tenth from the start | 4.3 to 6.4 s | Most of the 330 collections came while the heap was far below its final size. Garbage may now fill the size of the checkpoints. |

A design whose state is mostly pointers gets more room, by half of what a collection must scan. It has more when it runs too.
