# The byte table

**Problem.** The store keeps about 420,000 entries of 120 bytes per node. They must cost the garbage collector
nothing, take at most 48 bytes each beyond key and value, be copied for a checkpoint or a snapshot without
stopping the node, and be sent in pieces.

**Options.** Only the last was built; the others were ruled out by arithmetic.

| Option | Why not |
| --- | --- |
| `map[string]string` | Two pointers and two allocations per entry, and a copy stops the node. |
| One index over an append-only arena | Reads need no copy, but overwrites leave garbage. A quarter of slack is already 30 bytes per entry, and an eighth makes each write move eight entries. |
| One index, edited in place, frees deferred during a snapshot | A design's `snap := table` has no moment of release that the generator can rely on. |
| Extendible hashing over pages, copy-on-write by page | Chosen. |

**Chosen.** A clone copies the directory, and the collector settles lifetimes. A bucket is a range of digests,
so a piece is a run of pages. A value of the same size is overwritten in place, and the price is that a read
copies the value out. Entries over 1 KiB are immutable strings and are not copied.

**Numbers** (`go test ./internal/engine/table -bench .`, on a busy 32-core Xeon virtual machine): 26, 20 and 26 bytes of
live overhead per key at 300,000, 420,000 and 550,000 keys. A uniformly random read of 420,000 keys took 341 ns
and an overwrite 279 ns, the miss on the benchmark's own key included.

**Wrong guess.** I expected 16 to 18 bytes. The rest is the allocator rounding each page up to its size class.

## Under a pipelined load

| Problem, and how I knew | Change | Result |
| --- | --- | --- |
| The table was 16.3% of a pipelined host. Touching memory ahead still waits for each load. | A prefetch instruction in a few lines of assembly, staged over page, slot and bytes; 64 deferred puts, which reads can see | 11.2% |
| With 4 KiB values the collector was 15% of a host: each overwrite made a new string. | Values of up to 16 KiB live in pages, which split by bytes too. Longer ones are overwritten in place unless a read has kept them. | 199k to 268k a second, from the overwriting |
| After a checkpoint every page was copied once, although the clone was gone. | The checkpoint releases its clone, and the table takes its pages back. | No copies after it |
| During a checkpoint, one busy 50 MB table copied all its pages within about 100 ms, and its node stalled. | Writes go to a small table beside it until the pages are back, up to a quarter of its size. | p99 at 1.5 million a second, 74 ms to 19 |

I had said above that a clone has no moment of release. A design's own copies have none, but a checkpoint's has.

**The collector.** A headroom that follows only the cost of scanning made a busy host with a small heap collect many times a second. It now also covers 250 ms of
allocation, up to 64 MiB more, and gives that back after 30 s of calm. Collapsing the whole heap into huge pages at each change of its size took 14% of a host; now only new ranges are advised.
