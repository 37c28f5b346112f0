# A backup of one moment

**The problem.** Each group fixed its moment when the tool came to it. With a client that debits one group and then credits another, a backup had 52 credits without their debits.

| Option | Why not |
| --- | --- |
| Agree on a time | It rests on clocks. |
| Markers, as Chandy and Lamport have them | The order between groups passes through stock clients, which carry none. |
| A barrier entry in each log | It would outlive a leader, but every replica would keep old values, and it needs a new level. Writers would wait for two commits. |
| Stop taking writes, drain, and read | Requests are taken in batches, so reads and the release would wait too. The drain adds a commit. |
| Hold and release as ordinary reads | Each waits for a round. Under load that is most of the time allowed, and across zones more than all. |
| **The leader stops applying; hold and release are answered as they are taken** | Chosen, and the only one built. |

Held writes are still logged and replicated, so they are answered as soon as the release comes. The ordinary path pays one Boolean for each entry, and two comparisons for each write.

## Why it is right

A release succeeds only if the leader has applied nothing since the hold. No release is sent before all holds are answered, so at the first one, every table is the one that was fixed.
A deposed leader would say all that too. But its pages are reads, which need a round that begins after the release, in the same term. The timer only voids.

Cursor 0 begins a backup, so after a change of leader it would quietly fix a new moment. The release therefore gives the first cursor.

The store's model has one group. There the tool does a read that takes no time as it sends the release, at any instant, and the pages must be what that read saw.
Linearizability is local, so the groups' reads make one. `hold.cfg` has this among two changes of leader, in 267,191 states. Four planted mistakes are caught: applying during
a hold, a release after expiry, a hold that outlives its term, and a page without a round. `Moment.tla` has the tool's side with three groups, and fails without either of its rules.

## Runs

120 groups of 3 in 6 processes, with 2 million keys, on one machine that other work kept at a load average of 55 to 70.

| Load | Backups | Longest hold, as the tool saw it | Void holds | Backups begun again |
| --- | --- | --- | --- | --- |
| 200,000 operations a second | 5, the last two after the load had ended | 11 to 29 ms | 0 of 8 | 3 |
| The same, with moves put off | 5 | 11 to 26 ms | 0 | 0 |
| 2.3 million a second from 2,000 connections | 2 | 13 and 19 ms | 0 | 0 |

I had expected the hold to be the hard part. It was the reading: hosts move leaders to balance their load, and any move among the unread groups now voids everything.
A backup of 77 s might never have ended. So a leader declines a move until it has been read, unless it is sick, which its host now tells it.
That delays balancing by up to the length of a backup, or for as long as a stopped tool keeps its connection. A crash of an unread leader still costs the whole backup.

A hold and a release queue behind the clients' requests. With six groups saturated by values of 64 KiB, at a median write of 242 ms, 19 attempts were void, and the 20th
succeeded after 20 s or so. A port of their own would mend that, but a running cluster's ports are fixed.

With a period of 90 ms, a writer behind a silent tool waited 104 to 109 ms, because timers are rounded up by as much as a quarter. The period is 80 ms.
When the tool's connection closed, the writer waited 1 ms.

All groups now keep old values from the moment until their turn, where each did so only while it was read.

## On separate machines

Six servers of 2 cores had 18 groups and a million keys, under 5,000 to 10,000 operations a second. Twelve clients each incremented six keys of random groups in a fixed order, one at a time.
So a state that existed has counts that fall by at most one along each chain, and a total between those acknowledged before and after the backup.

| During the backup | Backups | Took | One moment |
| --- | --- | --- | --- |
| Nothing | 8 | 6 to 7 s | All |
| One machine lost power; the next backup met its return | 2 | 9 and 10 s | Both |
| One machine was cut off for 6 s | 1 | 17 s | Yes |
| All six lost power | 1 | 27 s | Yes |
| The tool was killed in its first 0.1 s, three times after a second's stop | 4 | | No file was left, and no writer waited over 123 ms. |

The backups of the first power cut, the partition and the second power cut were restored into clusters of 5, 10 and 15 groups. Each chain read back as its file had it.
While backups ran without a pause on those small machines, the other clients' p99 was 100 ms.
