# Reading a recording as a list of parts

**Problem.** The checker saw a host's log as one folder, which a layer beneath it pieced together from the host and its keepers. That layer gave one error for
"trimmed", "another log" and "no more", so the checker guessed from quiet times, and began again from its marks in nine places. Three scripts showed wrong verdicts:

| Run | Before | Now |
| --- | --- | --- |
| A disk is lost just after its checker has restarted | Gaps of 62 to 69 s, in 2 runs of 2 | A pass, in 1 run by a kill of the checker and 1 by a power cut of its machine |
| The same, while the new checker is held up and its keeper is short of disk | Gaps of 27 to 46 s, in 3 of 3 | A pass, in 1 run |
| A bad event just after another node has started on an empty disk | An innocent reader was named in 5 of 8 | The bad step, in 8 of 8 |

The last had a cause of its own. A log that had run dry did not hold the cut back, so the others were judged before its successor had been opened.

## The design

A *cursor* reads one host's parts in turn, on the goroutine that reads. After each look it says one of four things: more is coming, the witness shows that nothing more
has been written, nothing comes for now, or nothing will. Only the first holds a cut back. The judge gets a copy of that with each round, and shares one flag with the cursor.

**What has been checked is a position on each branch.** That one list answers three questions that each had a mechanism: where a restarted checker may trust the log,
which events of a fork are repeats, and whether an old disk that comes back has anything new.

| Way to tell a repeat | Found |
| --- | --- |
| By its clock, as before | A repeat is anything older than the last checked event, so an old disk's unchecked events pass as checked. |
| By the start of the part's newest branch | After two boots while the keeper was away, the middle branch is never judged. The protocol's model showed that. |
| **By the position on its own branch** | Chosen. Logs of 0.3.0 have one name for all branches, so for them the clock of a boot is asked too. |

**A fork reloads only its host's nodes.** They start at their last checkpoints before the fork, and are replayed for their state, with nothing told to the layer that matches messages.
The other nodes wait, since the cut does. Keeping each node's state as of its last flush would avoid the reload, but it doubles the checker's memory all the time, to save seconds after a fault.
A part that contains the place that has been reached needs no reload, and the cursor just changes folder.

**One reason to begin again is left:** a host changes its version. Messages are converted for their receiver when they are sent, so that needs knowledge of the future.

## A host that does not answer

Reads of messages that its copy lacks must wait, since the host may bring their sending back.

| Option | Found |
| --- | --- |
| Hold the marks while any read waits, as before | Three messages from a dead host then pin every log of the share for the whole outage. |
| Call them a gap after 30 s, as before | A gap for good, though the host returns with everything. |
| **Put the reads in the marks** | Chosen. All of them go there, packed, and so do the answers of a fence that wait. |
| The same for up to 4,096 reads, and a gap in the marks beyond that | Tried first, in the belief that a checker seldom restarts while so many wait. An upgrade from 0.3.0 does both: old hosts serve no stream, and each host's new version restarts the check. Whole logs got gaps of 6 s. |

Past 131,072 waiting reads the cut waits for the host too, which bounds the memory, and after a minute they become a gap. Those two figures were chosen, not measured.
**That costs** marks of some megabytes while that many wait, which go to the other checkers each second.
Such a gap is marked as abandoned. A later check drops it if it has replayed every event of the group and compared each of those reads.
The other direction showed in the same upgrade: a silent host also reads, and the marks had room for 3,276 messages on their way in each stream.
Up to 14,913 reads of one sender were then "deleted before they had been compared". A host whose log is behind now has room for 131,072 more, and a whole replay drops those gaps too.
The running checker can drop neither, since keeping the readers' logs for a host that may never return is what the first option failed on.

One case still holds the marks: an upgrade with a host that runs, but of which no log has come. A digest in the marks is that for the receiver's version, which is then unknown.
Without that hold, the same upgrade left 3,005 reads uncompared. It ends a minute after the host's last message, or when the checker gives up on the host.

## Other machines

`--remote` had a protocol of its own, in which each machine replayed its logs and a coordinator matched digests: 772 lines, with no invariants or macros. It is now the ordinary check over served files.
**That costs** the parallel replay on a stopped cluster, and recorded values now cross the network, under the cluster's token and TLS.

## Measured

Six "machines" on loopback ran six groups of three at 30,000 requests a second, with `retain_mib = 64`. Six power cuts and six lost disks came 12 s apart, in one run.
The verdict was 1.0 s behind in calm and 0.4 to 1.0 s behind 10 s after each return. It ended as a pass with 36 lost tails and no gap, and so did `--replay`.
A power cut there was a kill that deleted the witness and the tail, so **it lost nothing that was in a socket's buffer or in an unflushed copy,** as a real one does.

A stopped recording of 4.1 million events took 8.8 to 9.3 s of processor time before, and 8.8 to 9.2 s now, in three runs each on a busy machine.

## Mistakes on the way

- The first plan trusted a live fork as far as the marks, even if its new branch's header had not arrived. The simulator of the protocol found that wrong pass. The cursor now plans again at such a header.
- A mark at a log's very first header was taken for a fork of 0.3.0, which gave a gap in a calm cluster. One audit run showed it.
- Marks of 0.3.0 name only a host's last log. A real folder of that release with a lost disk gave `gaps`, since the lost log's copy seemed new.
- A node whose host had not been found yet counted as having started late, so a design's own macros were given up.
- I took `verify --follow` to need no way to tell hosts its progress. Hosts that run without a checker then kept 970 segments each.

**Size.** The package was expected to shrink much, and did not: from 8,036 lines to about 7,950, with 86 added meanwhile for other work, while `agent` grew by 150.
What the coordinator and the guessing gave back went to cases that were wrong or missing before: forks, damaged copies, late checkpoints and waiting reads.
