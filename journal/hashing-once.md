# Hashing each value once

**Problem.** On five nodes a write of a 20-byte key and a 100-byte value was hashed 27 times, 1,451 bytes in all. Each node hashed
both for the log's edit and again for the table's, and the table hashed the key a third time. Batches made it 31 times, since
the leader also puts a command in two queues. In a profile of five nodes in memory, hashing was 6.5% of the CPU, so that bounds the gain.

| Option | Judgement |
| --- | --- |
| One hash of a turn's outputs | Misses a wrong edit that is later overwritten. Ruled out. |
| A type of string that holds its hash | Every string of every design grows by half, and each operator needs a conversion. Hashed eagerly, a read would hash the value that it returns; lazily, `==` is wrong. Not tried. |
| A cache by the string's address | Memory is used again, and a stale hit is a wrong digest. Not tried. |
| The digest of a whole record, kept in it | The table's edit still needs the key and the value apart. Not tried. |
| A field beside each string, in records that are both decoded and stored | Chosen. |

The field is set as the record is decoded, copied with it, and cleared by an edit of its string. Zero means unknown, so code that knows nothing
of it stays right. Setters, prefetches and table lookups take it along. No digest changed, so `verify` and old recordings are untouched.

Calls of `digest.String` on all five nodes, for each request, counted in a patched copy of the runtime:

| Store | Request | Before: hashes, bytes | After |
| --- | --- | --- | --- |
| One command to an entry, 256 requests a turn | Write | 27, 1,451 | 11, 731 |
| | Read | 4, 164 | 2, 124 |
| Batches, 256 requests a turn | Write | 31, 1,690 | 11, 730 |
| | Read | 5, 184 | 2, 124 |
| Batches, one request a turn | Write | 39, 1,776 | 20, 836 |
| | Read | 8, 207 | 5, 147 |

Ten of the eleven are the key and the value on each node. The rest is the runtime's digest of the bytes that leave. A follower could take the
leader's hash from the message, but then nothing would tie its digests to the bytes that it holds.

## What it costs, and what is left

- A record grows by 8 bytes for each string. The store's command grows by 24.
- If a node's memory changed under a string between its arrival and an edit, the edit's digest no longer shows that. The next reply, message or checkpoint that has the string does.
- A sequence of strings carries only its first item's digest, so the other arguments of `MSET` are hashed as before. So is a string that an operator returns.
- A table still goes through its entries for its own digest. That is needed at boot and for a table in a message, not for an edit.

## Speed

Paired runs of 8 rounds on a quiet machine, on the store with batches, as ratios to the same commit without the change:

| Case | Rate | Server CPU for each operation | Resident MiB, before and after |
| --- | --- | --- | --- |
| Pipelined | 1.05 (0.95 to 1.17) | 0.95 (0.85 to 1.05) | 2,720 and 3,027 |
| One group | 1.15 (1.01 to 1.31) | 0.98 (0.89 to 1.08) | 832 and 803 |
| 4 KiB values | 0.99 (0.69 to 1.42) | 0.98 (0.79 to 1.22) | 3,859 and 3,765 |

Only one group's rate is outside the noise, barely, and its CPU does not confirm it. The profile suggests 2 to 4%. The prototype that gained
17 to 28% also dropped the digests of integers and the chain itself, and those remain.
