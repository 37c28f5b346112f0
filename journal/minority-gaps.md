# No gap when a minority fails

**Problem.** The verdict was still `gaps` in several runs in which only a minority failed. These were the causes.

| Seen | Cause | Mended by |
| --- | --- | --- |
| A lost disk and a restarted checker | A copy had checkpoints only if seven times the state fitted in 1 GiB, and a stand-in's never had. | [A plan for each copy](#what-a-copy-keeps) |
| A hung follower: 11 gaps, 226 messages | It read messages a minute after they were sent. A check that began at the marks replayed only 1 MiB before them. | [Marks that carry messages](#messages-on-their-way) |
| A wiped node under 60 MB/s: 2 gaps, 2,176 messages | The copy kept 256 MiB, which was less than the checker's lag. | It keeps the unchecked log, up to 2 GiB. |
| The same run | The new disk was told the position that the checker had reached in the lost one, and deleted unchecked log. | Reports name the log. |
| A power cut during an upgrade: 1.5 ms | The old version's `settle` was the first recovery, and did not take the tail back. | It does. |
| Lost tails just after founding | A host that had not started looked like one whose log is lost. | For 10 s, a host that nobody has heard from is left out, and the verdict covers no time. |
| A host that is down for over 10 minutes | The checker stopped holding its marks. | Its copy now suffices. If not, the marks are held until another host deletes what going back needs. |

## What a copy keeps

To check a lost disk's last events, somebody needs the nodes' state. Only the running checker had it.

| Option | Found |
| --- | --- |
| The checker writes checkpoints | They are lost with its machine, and the same state would be written five times in the host layout. |
| Begin each stream at the host's oldest needed checkpoint | The stream is not live until it has sent up to three times the state, and a power cut meanwhile leaves a gap. |
| **Begin near the end, and send the past as files** | Chosen. Segments go newest first, so the copy never has a hole. |

The host makes the plan, since it knows its checkpoints and how far it has been checked. The keeper only obeys, and deletes more when its disk is short.
Unchecked log comes before checkpoints: it is all that a running checker needs. A stand-in gets the past only after it has served for as long as sending that would take, since most are dismissed within seconds.

A copy follows its host's retention: what the host has deleted counts as checked. Copies of lost logs and of stand-ins are deleted beyond half of that retention, once the first keeper has all that is unchecked.
Copies may take a third of the disk budget, where they had a quarter. A base and its log come to three times the state, and the target's machines hold about 1 GB on 8 GiB.

**What it costs.** Up to a quarter more bytes to the keeper, and as many as the state again when room is short. A log that grows by over 32 MiB a second still gets no checkpoints,
because they would be flushed to a disk that is already the bottleneck. Its copy now grows to 2 GiB once, if the checker falls behind, before it goes back to 256 MiB.

Two mistakes showed when that scene was run again. On a nearly full disk the larger copies crowded out the hosts' own unchecked log, so that now comes first, down to a sixteenth for copies.
And the wiped node wrote 16 times its small `--retain` in 27 s, a snapshot included, so the bound on unchecked log now also grows with the state.

On one machine `verify` replays by itself, and has no state for such a copy. So when it finds gaps that the running checker lacks, it waits for that checker and replays again.

## Messages on their way

| Option | Found |
| --- | --- |
| Replay from before the oldest unread message | Messages to a dead node are never read, so its peers would keep their logs for as long as it is dead. |
| Call such reads checked | A pass for bytes that nobody compared |
| **Keep their digests in the receiver's mark** | Chosen. Eight bytes each, and at most 16,384 for a stream, divided among the groups. |

A read that differs from its remembered digest is a gap and not a failure, because the receiver may have been upgraded since, and then has another digest for the same message.
The marks of all hosts now move together. Before, one that waited for a read to be decided stayed behind, while its sender's moved on and let the sending be deleted.

## On real machines

Ten servers of 4 cores ran 30 groups in 20 hosts, and three more machines made the load. Their traffic goes through tunnels that use their cores. Each run was made once.

**Upgrades.** With 3 million keys and 48,000 requests a second, `DEBIT` was rolled out with a machine lost half way, used, and rolled back. The field `expires` was then rolled out with a power cut half way.
The upgrades were `--unchecked`; only that to `DEBIT` had been checked, on an earlier commit. The history of 534,677 answered commands was linearizable, and `verify` passed 87 million events with no gap.
The checkers fell up to 101 s behind, since they begin again whenever a host changes its version.

**Twenty faults,** 10 s apart, with 10 million keys and 60,000 requests a second. Seven hit two machines, 0.8 s apart, and five were losses. The servers' processors were 86% busy, and the checkers 19 to 100 s behind throughout.
The history was linearizable. Some groups gave no answer for up to 40 s; the longest wait that `load` saw began at a loss of two machines.

| Faults | Gaps |
| --- | --- |
| All 15 power cuts, and 3 of the 5 losses | None |
| A loss of two machines | 17 messages, 8.6 ms. The cause was not found. |
| A loss 11 s after its keeper's power cut, and 20 s before the keeper's next | 92,461 messages, **103 s**, against a limit of 50 ms |

That copy's files had 400 MB by their sizes and 168 on the disk. So it seems that the second cut took what the keeper had not flushed, before the checkers had read it.
A keeper now flushes a lost log's copy as soon as its host begins another. That has not been run on real machines, and no test can see it.

## On one machine

These ran first, on one busy machine, with a folder and a loopback address for each "machine".
A power cut was a kill that also deleted the witnesses and tails, and halved the copies' recent segments. **It does not lose what is in a socket's buffer, as a real one does.**

| Run | Outcome |
| --- | --- |
| The hung follower, with `--memory 900` | Before: gaps, 4,099 messages. After: pass. |
| The wiped node under 60 MB/s | Gaps on a nearly full disk; one gap by the bound on unchecked log; then a pass. `verify` still took 4.6 GB, for five states of 0.8 GB. |
| 6 machines: `DEBIT` with a disk lost half way, its reversal after use, and a new field with a power cut half way | The checkers passed all three runs. The last two were judged, and were linearizable. `verify --replay` failed the second, wrongly, and passed the third. |
| 20 faults on the cluster of the first of those runs | Gaps, and no group served at the end. My script gave blank machines the binary from before the upgrades, which their peers refused. |
| 8 machines, 20 faults, 12 s apart; 7 hit two machines, and 5 were losses | 19 left no gap. One cut a host and its keeper at once: 4 messages, 0.9 ms. |
| 10 machines, 20 such faults, disks of 9 times the state | No gap |
| 8 machines, 10 losses of two machines, 20 s apart, with such disks | First 31 gaps, of up to 35 s. None after the fixes below. |

The runs found more:

- **A false failure.** A lost log's last version seemed to last for ever, so in a later upgrade messages were converted for the wrong version.
- A worker exited if a host went down while it read a file, and waited up to 30 s. It now begins again at once, or skips the comparison of that checkpoint.
- A new disk's copy had no base. A snapshot made its log hasty until its next segment, and the lost log's copy kept its room for a minute after it had been checked.
- `verify --replay` on several machines ignored the marks, and so had 19 gaps that the checkers had rightly closed.
- After two losses the checkers were up to 37 s behind, mostly replaying up to their marks, which shows as no progress. `verify` gave up after 20 s of that; it now allows two minutes if no checker names a problem.

## A lost log that was ended too soon

On 40 machines, one loss left four gaps of 248 to 582 s. Its keeper had lost power 21 s before, and its checkers were replaying from old checkpoints. One of the copies was whole: another checker read it to its end.
Each checker had stopped at a different place in each log, which pointed at the reading and not at the copy. The first guess, holes that the power cut had left in the copy, did not fit that.

Reading the code showed two ways to end a log early. Neither is proved to be what happened.

- A log counted as dry after a call that its keeper had not answered. Whether the keeper was silent was looked up a round later, by which time a probe had got through. The log now remembers the unanswered call.
- The wait for a keeper counted from the last block that was read. A checker that is busy with other logs has used that up before it first asks. It now counts from when the log first seems to have ended.

Both were mended, and [the same faults left such gaps again](target-runs.md#the-twenty-faults-again). So the cause is another, or one more.

Both were real, and neither was the cure: [the same series](target-runs.md) left such gaps again. Each followed a loss 10 to 33 s after its checker had restarted, once with a keeper that had never lost power.
The argument against holes was also too quick, since the other checker may have begun later in that copy.

## A loss that had not happened

One audit run in about eight called a killed host's log cut back, although every boot was intact, and `--lost=-1` then failed. A restarted checker had probably compared its marks with the copy, which lags, or had lost the host while it read.
Now a log is cut back only if its host has answered throughout. The test shows the first of those causes; that it was this run's is not proved.
