# One new log format for six needs

**Problem.** Six planned changes touch the log. A version for each would leave six readers to keep for ever, and
formats 1 and 2 must stay readable. So format 3 has to hold them all, without code for any before it exists.

## Where each one goes

A log has three layers: JSON headers, blocks of chunks, and a node's events. Each can grow in its own way.

| Need | Layer | How | Built |
| --- | --- | --- | --- |
| Damage that costs only its nodes | Blocks | A check on each chunk, a copy of the header, and sums seeded with the position. See [damage](damage.md). | Yes |
| Recovery after a failed flush | Blocks | Each block says how much before it was unflushed. | Yes |
| Digests of sent bytes; a failed step; idleness | Events | Tag 7, the last free one, is an escape to any number of new tags. | Yes |
| Batches and fused steps | Schema | What a step records follows from the schema in its segment's header. A read of a batch is a new kind of site there, with a count and then the items. | No |
| Migrations | Events, header | A segment already names its own schema, and `Boot` is JSON. A migration is a new tag with the digest of the new state, followed by a checkpoint. | No |
| Streaming to another machine | Chunks | A chunk's check chains to its node's last, not to the block. A stream of one group's chunks, with each block's clock, can thus be checked for holes by itself. | No |
| Direct writes from a ring | Blocks | A block's bytes depend only on its position and the block before, so they are the same in a ring and in the file. A direct write pads to a page with zeros, which the next overwrites, as reused segments do today. Recovery reads the ring where the file ends, and writes that part again as it now does with unflushed blocks. | No |

## Options

| Option | Why not |
| --- | --- |
| Raise the first step's tag from 8 to 16 | Every decoder of events would need the segment's version, and fewer steps would fit a tag of one byte. The escape costs a byte on rare events. |
| A length before each event, so that unknown ones can be skipped | A byte on each of 10^9 events, and a replay cannot skip an event that it does not understand anyway. |
| A log for each node | One write and one flush for a whole host is the reason for sharing. |
| Flags for features in the header | Nothing needs them: an older program refuses the version, and a newer one knows every tag. |

## Cost

A block grows by one to three bytes, and a chunk by four if its host has several nodes. Such a host hashes its events
twice, once for the chunk and once for the block. The block's sum could be made from the chunks' hashes instead; that was not built.
