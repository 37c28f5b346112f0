# A wiped follower did not catch up over a thin link

**Open.** It cost only time. **Found by** an independent tester (a model), in its one run of the audit's `TestThinLinks` with `-long`, on `28137286`. The load average was about 210 on 32 cores.

**How it shows.** One machine of five was dead. Another came back with an empty disk, behind 10 Mbit/s, and needed snapshots of two groups. Each had 10 MB of large values, so the link needs about 16 s for both.
Clients sent about 800 commands a second meanwhile. After the test's minute neither node had caught up. Both had done so about a second after the link was widened.

The host had logged about 19 MB in that minute, in which the link can carry 75. Neither group changed its term, and the host lost no link.
The test ends there, so its 128,909 answers were not judged. Earlier in that run, a follower that kept its disk and lacked 10 MB had caught up in 10.2 s.

**Cause.** Not found. The machine also received copies of logs, which [take part of such a link](../thin-links.md#what-is-left). The link's bytes were not counted, and the shortage of processors may have had a part.

**Tests.** None shows it at will. The same test passed on `81345204`, but it wipes a disk in only half of its trials.

**A wrong guess** was that [a standby's earlier stream](a-lost-machine-at-the-peak-leaves-a-gap.md) had caused it. These eight runs followed, at load averages of 25 to 75.

| Code | Runs | Missed the minute | Failed otherwise |
| --- | --- | --- | --- |
| That of `28137286` | 2 | 1 | 0 |
| The same without that change | 3 | 1 | 0 |
| `77c29e51` | 3 | 1 | 1, with the message of [the forgotten letters](a-removed-machines-letter-is-called-unsent.md) |
