# Backups and restores through the design

**The problem.** The store had no way to get its data out or in. A backup must give each group's state at one moment while clients write, in
little memory, and a restore must be recorded, resumable and invisible until it is whole.

## One moment

Only the last was built.

| Option | Why not |
| --- | --- |
| Copy a checkpoint | It is the runtime's format, outside the design, and tied to the number of groups. |
| `frozen := table`, and page through that | Pages are copied as they are first written. Under uniform writes that doubles the leader's memory in a moment, and `verify` copies the whole table. |
| As snapshots do: each page also has the keys written since the last | The moment is then the end. The tool must merge, the leader must keep its log, and writers can outrun it. |
| **Save a key's old value when it is first written** | Chosen. Pages are final, so the tool streams them. It always ends. Outside a backup it costs one test for each entry. |

The saved values are the leader's alone, so a change of leader starts that group's part again. Replicating them would cost every follower the same memory, to save
seconds. The tool spools each part to an unnamed file, so that an abandoned one leaves nothing in the backup.

To the model's monitor a whole backup is one read, which returns all the data. So the check is the same linearizability as for every other command.

## The tools are clients

The port for orders has its own authority, but its requests have no queue for reads, no redirects and no closing of connections. On the clients' port a page is a read and a load is a
write, with all of that already checked. The cost is that any client with the password can claim an empty group.

Replies kept their type. A second shape of reply with a function in it would have made every reply's struct larger, so `InOrder` turns a page's keys into a sequence.

My first page was `RemoveAll(Bucket(saved) @@ Bucket(table), ...)`. The compiler took that for an edit of a copy of `table`, and gave the store's table a B-tree. The note about steps
that grow showed it at once. A bucket is now known to be a table of its own.

## Restore

A group stores the run, whether it is loading, and how many pairs it has. A load names the count that it follows, so repeating one is harmless, and a resumed tool skips that many.
The run is the file's checksum and a random word. With the checksum alone, a group that had finished an earlier restore of the same file and had since been emptied would look complete.

A file is in the order of its groups, so reading it from start to end would keep only two groups busy. The tool takes one frame from each part in turn.

Clients get a plain error while a group loads, and not `LOADING`. go-redis resends after that, and would reorder a pipeline that straddles the end.
A restore's step also ends the merging of `SET`s in an entry: a `SET` before it is refused and one after it is not, so neither can stand for the other.

**Tickets.** An epoch number in the high bits, one above the file's, fails when one file is restored twice: both clusters would take each other's tickets. The clock alone
would rest safety on a clock. The epoch is the greater of the two kinds, and stays below 2^53 for clients that hold numbers as doubles.

**`ONCE`** must now tell a retry from another command. Keeping the command would let eight values of 1 MiB push out all remembered ids, so the store keeps a `Fingerprint`.
It is in a variable of its own, so the data of earlier releases needs no migration, and its ids match any command as before.

## The first ticket after a restore

A restore begins a new epoch of [tickets](../docs/store.md#applying-a-write-once). Every earlier ticket gets `ERR ticket too old`, since the
restored cluster cannot know whether its request ran. The first new ticket is 2^40 above the greatest that the backup saw, plus the file's age in microseconds, or the
Unix time in microseconds if that is more. So the tickets of the file's own cluster are too old whatever the clocks say, and those of any other if the clocks are about right.

## Runs

The first three were on one machine that other work kept at a load average of 90 to 380, so latencies are rough.

| Run | Result |
| --- | --- |
| 4 million keys, 120 groups of 3 on 4 hosts, 30,000 operations a second, the first 16 groups at a time | Backup in 7.6 s. Write p99 went from 26 to 44 ms, and four groups changed their leader and began again. Four pages could wait at one host, so the tool now reads one leader of each host at a time. |
| That file into 180 groups of 3 | 5.3 s, equal key for key, and `verify` passed. |
| 50 million keys, groups of one on 4 hosts, files in memory | Backup in 49 s, restore into 180 groups in 34 s, equal key for key. At 50,000 operations a second, write p99 went from 4.4 to 18 ms. The tool held 64 MiB for the backup, and 286 for the restore. |
| 50 million keys on 34 machines | Backups in 60 and 51 s, each under load for its first 25 s. A restore into 180 groups took 51 s and its recording passed; a backup of those took 45 s and was equal key for key. Read and write p99 went from 70 and 74 ms to 74 and 78 at 380,000 operations a second, and from 40 to 41 and 42 at 100,000. On the restored cluster at 100,000 operations a second, pausing the checkers took it from 42 to 29 ms, in one run of 12 s each. I did not find the rest. |

**Mutants.** Of 233 in the new code, the first configurations killed 167 in a quick round. No check had used a request id before a restore, or run two backups at once, so the epoch and the test of the connection could be
removed unseen. `epoch.cfg` and `rivals.cfg` kill those. Seventeen of the 148 that I tried to the end still pass these small checks. They change a page's size, are equivalent, delay the freeing of saved values, make a backup fail, or need a cursor past the last page.
