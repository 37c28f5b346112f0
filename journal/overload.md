# Overload, and snapshots under load

**Heartbeats.** With 64 writes of 1 MiB in flight on a 1 Gbit/s network, a group had 6 elections in 25 s and 65% of the outcomes were unknown.
Probes were in the same lane as entries, behind up to 32 MiB in the link's queue and more in the socket.

A second TCP connection for heartbeats would be the simplest cure, but a probe and an append now share a packet, and sends are most of what a
busy host does. A third lane would change the recording's format and the model of every link. We gave the store a second link for its rounds, which
the model already reorders against the first, and let the streams of one connection take turns. Large messages go in parts, and
`TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes ahead. A link that keeps up never uses the backlog. The runtime does not know what a heartbeat is.

That stops the elections only. Three more things turned slowness into errors:

- The leader gave up if it had not applied, within a second, all that it had sent a beat earlier. Now any progress counts, and so does a follower that has yet to receive the next entry.
- The gateway gave up 1.5 s after a request. Now that counts from the node's last answer.
- A follower out of step was sent its batch again at each beat, although the first was still in the queue. Messages now carry a count of attempts, and only an answer to the last attempt causes another.

A window of 4 MiB bounds what is in flight, and the gateway lets light clients pass heavy ones. In the same scene there were no elections and no errors.
The group took 29.6 writes a second, and its network allows 29.8. Nine small requests in ten took at most 0.33 s.

**Snapshots.** The leader cloned its table, and writes then copied every page. It also had to keep the log from the snapshot's index, so under
60 MB/s the log passed its bound first, and the snapshot began again for ever. Options:

| Option | Why not |
| --- | --- |
| Keep more log | It is the write rate times the transfer's time, on top of the clone. |
| Send buckets from the live table, and have the follower replay the log over them | Replies and request ids depend on the whole table, so entries cannot be replayed in part. |
| Keep a set of dirty keys on the leader | It costs every write, and the log already has those keys. |

So each piece has a live bucket, and the present values of the keys in the entries since the last piece. Every key that the follower has is then
at least as new as its cursor, and once the cursor reaches the leader's `applied`, the tables are equal. The number of pieces is fixed, whatever is written.

On a full network the pieces would still fall behind by the size of the buckets, so writers get one window of credit for each piece. A follower with a
slow network therefore slows a group of bulk writers while its snapshot lasts, to no less than 2.5 MiB a second. One that stops releases them within 2 s. The credit was
at first one number for all followers. With two snapshots at once, the quicker one let writers outrun the other, which began again twice.

The follower drops its table at the first piece, or a full host could never take one. That is safe because it lacks a committed entry, and so cannot be
elected. A first draft let it go on taking entries meanwhile, but then it could have the longest log of a majority and be unable to lead. It now takes
none, and tells a new leader its commit index, since it can use no older snapshot.

A wiped node fetched 800 MB under 60 MB/s in 48 s at first. Building each piece allocated 32 MB, since pages grow by a sixteenth. With larger steps for small
tables it took 18 s, though on a less busy machine too. The leader's resident size rose from 993 to 1,183 MB, and there was no election.

## What a snapshot takes

A leader has at most 4 MiB of entries on their way, so writers that outrun the network or the disks wait longer. Heartbeats
[do not queue behind entries](../docs/runtime.md#links), and a group keeps its leader however much is written.

A follower that is behind gets the entries that it lacks. If the leader has dropped those, the follower drops its table and gets
a snapshot. The leader reads that from its live table, 1 MiB at a time, and each piece also has the keys that were written since the last.
So neither node holds a second table, and the leader keeps no long log. While it lasts, the group takes 4 MiB of writes for each piece, and
2.5 MiB a second beside that. `status` shows the follower's whole log as its lag until the last piece. A new leader starts the snapshot again.
