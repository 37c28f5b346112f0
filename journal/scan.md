# SCAN

**The cursor** is a place among the keys' digests. Those are the same on every node and at every size of the table, so growth and a change of leader need no care.
A page is a `Bucket`. Their number is a power of two, raised until one begins at the cursor, so no key comes twice.

`Bucket` cost the whole table in `verify`, whose index is ordered by the low bits of the digests. Ordering it by the high bits would make a snapshot's or a restore's keys,
which come bucket by bucket, all collide. It now builds a list of tags by their high bits when it is first asked for a bucket, and drops it when the index is rebuilt.

**`MATCH`** is applied by the gateway, after the design has chosen the page, as Redis applies it. In TLA+ a pattern needs a recursion as deep as the key times the
pattern, and a deep recursion stops a node: any client could have done that.

The first matcher went back to the last star, at a cost of the key's length times the pattern's: 20 scans with a pattern of 4,002 bytes over keys of 16,000 stalled a host for 10 s.
It now keeps all states as bits, which divides that by 64. A search for literal runs would be linear, but `?` and classes defeat it.

**A host's address** serves several groups, and their leaders move. None of the first three was built.

| Option | Why not |
| --- | --- |
| The groups that the host leads at each call | A group that moves away before its turn is missed, with no sign. |
| Every group that has a node there | A scan of all masters gives each key five times, and most pages are redirected. |
| A table of scans in the gateway | It needs a bound and an expiry, and dies with the host. |
| **A bit in the cursor for each coming group that the host led** | Chosen for 0.3.0, and wrong: see [fixed groups for each address](home-groups.md). Any host can go on from the cursor. It holds 28 groups ahead in a cluster of 600 nodes; later ones are judged as the scan nears them. |

**`redis-cli --cluster check`** asks every address in `CLUSTER NODES` for its map, and nodes' addresses give another map than hosts' do. At a host's address, a client that does not name
a library is therefore shown no replicas.
