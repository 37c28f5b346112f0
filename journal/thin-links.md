# Thin and full links

## The problem

With two machines of five off, a follower that lacked 30 MB never caught up over 10 Mbit/s, where the bytes take 24 s. Without copies of logs it took 99 s and 44 terms.
Links of 20 Mbit/s that were offered too much deposed leaders too: term 7, and a gap of 9 s, with no copy or check.

Small messages already overtook a peer's backlog. But below that lay 128 KiB in the connection's queue, a frame of 48 KiB and 256 KiB in the kernel. At a share of 5 Mbit/s that is 0.7 s, and a leader with a dead follower resigns after 0.4 to 0.7 s.

## Room by the rate

**Chosen.** A connection is given what it has carried in the last 25 ms, from 8 to 128 KiB. The kernel's limit and the frames follow that. A fast link has the old sizes from about 5 MB/s on.

| Option | Why not |
| --- | --- |
| A second connection for beats | It needs a new handshake, and a link whose beats pass may be one whose data does not. Not built. |
| Always small sizes | A fast link would get only 24 KiB for each turn of the loop. Not built. |
| Shrink when bytes wait, and grow when none do | The link is empty between two pieces of a snapshot, so each piece would meet the largest size. Not built. |

With this and [stretched timers](slow-disks.md), and no copies, all groups served after 36 s. With copies that give way it took 41 s. Those are single runs on a shared machine, and the two changes were not timed apart.

## Losses on a full link

At three times the capacity of 20 Mbit/s, 13,406 operations a second were then served, of about 13,700 that the links can carry. But six leaders were moved for "losing packets", which cost 10,604 unknown outcomes.
TCP finds its rate by losing packets. So a host now counts none on a link for which it has a backlog.

Elections went on, in the first seconds of the overload. Three more changes followed, each run with 1,000-byte values for 20 s.

| Change | Served a second | Runs with an election |
| --- | --- | --- |
| No loss is counted | 12,199 to 13,738 | 3 of 3, each after a suspicion |
| The backlog's wait stretches timers, and a host that fills a link suspects later | 13,352 to 14,048 | 6 of 9 |
| The rate is of bytes acknowledged, and not of those that the kernel took | 13,364 to 14,889 | 2 of 5 |
| A leader's quorum may answer over three beats, and not within one (runs of 8 s) | | 0 of 8 |

The last was the main cause, and the last to be guessed: on a lossy link each follower's answers come in bursts, and seldom in the same 100 ms as another's.

## Snapshots and absences

A new leader goes on with a snapshot if all its pieces were of the index that the leader has applied. That is the case that matters, since a group that needs the follower commits nothing. In the simulator, with the leader killed two thirds of the way, the group served after 15.7 s where the bytes need 12.8.
To go on in every case, each follower would have to note the keys that entries change, as only a sending leader does.

After 20 s away, a host with 300 MB had received 390 MB. A leader now keeps as many bytes of entries for a silent follower as its table has, up to 256 MiB, while memory is ample and the follower can still use them. In the simulator, catching up took 1.01 times what was missed, and 4.05 times without that.
The price is memory and larger checkpoints on every replica while a machine is away, until that much has been written once.

## What is left

With 5,000 requests a second beside the catching up, the outage was 40.5 s, or 1.7 times what 30 MB need. The link was full throughout, and carried 49 MB. With copies of logs it had not ended after 49 s, since those still took 45% of the link. They [now nearly stop](bugs/a-wiped-follower-is-slow-on-a-thin-link.md); that run was not repeated.

The clients on the full links waited 30 s. Ones that give up after 1 s got 3,788 a second: the links were still full, but mostly of writes whose clients had left.
Refusing writes early would mend that, and break the promise that writers only wait longer. It was not tried.
