# A wiped follower did not catch up over a thin link

It cost only time. **Found by** an independent tester (a model), in its one run of the audit's `TestThinLinks` with `-long`, on `28137286`. The load average was about 210 on 32 cores.

**How it shows.** One machine of five was dead. Another came back with an empty disk, behind 10 Mbit/s, and needed snapshots of two groups. Each had 10 MB of large values, so the link needs about 16 s for both.
Clients sent about 800 commands a second meanwhile. After the test's minute neither node had caught up. Both had done so about a second after the link was widened.

The host had logged about 19 MB in that minute, in which the link can carry 75. Neither group changed its term, and the host lost no link.
The test ends there, so its 128,909 answers were not judged. Earlier in that run, a follower that kept its disk and lacked 10 MB had caught up in 10.2 s.

**Cause.** Counting each connection's bytes showed that the snapshot got about a sixth of the link, and copies of logs half. They [give way](../yielding-the-network.md) only to a queue that they see.

- A connection that was opened on the full link took the standing queue for its path's least round trip, and never slowed down.
- With the queue on the sender's own machine, the kernel kept only four segments of the snapshot in it. So the queue stayed too short to show.
- Each connection kept 12 KB/s, and there were about 17.

It happened only when the follower was on the test's first machine. That has the address 127.0.0.1, from which every connection on loopback is dialled. So its link also carries all other machines' copies, and the test's own requests for the status.
The test's large values also add up, to 30 MB in its third trial.

**Fix.** A host whose backlog has waited for a network of under about 5 MB/s for a second tells its peers which machine that leads to. All of them then send that machine one segment of each copy a second, or 12 KB under TLS, until a second after the backlog has gone.
A backlog that waits for a slow reader does not count. Connections to one address also share their least round trip.

These are single runs, with the follower forced onto the first machine and wiped in each trial. Only the last two rows had the values in one group for certain.

| Code | 10 MB | 20 MB | 30 MB |
| --- | --- | --- | --- |
| Before | 46 s | Over a minute | Not run |
| Held to 12 KB/s each | 22 s | 57 s | Over a minute |
| Held to one segment a second | 20 s | 44 s | 57 s |

The shared round trip was not timed by itself.

**Tests.** `TestOnlyALongBacklogOnAThinNetworkCrowdsALink`, `TestAHostHearsOfACrowdedLinkUntilTheNewsStop` and `TestOnlyASocketThatLeadsToACrowdedMachineGivesWay` have the parts, and `TestThinLinks` the whole.

**What is left.** That worst case has no time to spare in the test's minute.
On one loopback device, the test passed unchanged in two runs, whose slowest trials took 24 s and 60.0 s. Two more, side by side on three busy cores, were cut off after ten minutes while a checker of each was minutes behind.
The checkers' reports do not give way, and took up to 180 KB/s. Compression would save only a third of them.
A host that shares no group with the sender and the follower is not told, and goes by delay alone.

**The test's network** was wrong too. A reply went to 127.0.0.1 whoever had dialled. So the first machine's link carried all machines' replies, and another machine's link missed those to its own connections.
Now each machine has a network namespace, and a port on a bridge that can be narrowed. So has the audit, whose port is narrowed with the full links. Only traffic within a machine is no longer narrowed. The limits and the load are the same.
Dialling from an address that is no machine's was not chosen: no reply would then have been narrowed.

With the follower forced onto the first machine and wiped in each trial, it then caught up in 13, 25 and 39 s, at a load average of over 200. A second such run took 12, 26 and 28 s. Four runs of the test itself passed, and their slowest trials took from 21 to 38 s.

**Cost.** A checker on the follower's machine falls behind meanwhile, and so does a standby's copy there. A machine that is lost then may leave a gap. Links have a new kind of frame, which is sent only to hosts that offer to take it.

**A wrong guess** was that [a standby's earlier stream](a-lost-machine-at-the-peak-leaves-a-gap.md) had caused it. These eight runs followed, at load averages of 25 to 75.

| Code | Runs | Missed the minute | Failed otherwise |
| --- | --- | --- | --- |
| That of `28137286` | 2 | 1 | 0 |
| The same without that change | 3 | 1 | 0 |
| `77c29e51` | 3 | 1 | 1, with the message of [the forgotten letters](a-removed-machines-letter-is-called-unsent.md) |
