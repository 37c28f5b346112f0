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

**Numbers** (`go test ./runtime/table -bench .`, on a busy 32-core Xeon virtual machine): 26, 20 and 26 bytes of
live overhead per key at 300,000, 420,000 and 550,000 keys. A uniformly random read of 420,000 keys took 341 ns
and an overwrite 279 ns, the miss on the benchmark's own key included.

**Wrong guess.** I expected 16 to 18 bytes. The rest is the allocator rounding each page up to its size class.
