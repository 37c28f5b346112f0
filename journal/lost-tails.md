# The verdict when a machine is lost

**Problem.** Any power cut or lost disk gave `gaps`, even when nothing depended on what was lost. With a checker that always runs, a cluster would never pass again.

**The rule.** A loss is a gap only if a surviving node read a message that was sent in it. Otherwise it is a lost tail, and the run passes: the checked events are closed under "read from".
Three losses stay gaps whatever was read: rot that recovery found, a torn end that the witness contradicts, and a group with no checked event at all.

That rule rests on a count, where before the gap itself was enough. Two holes followed, and were found by reading the code:

| Hole | Mended by |
| --- | --- |
| A read from an unknown boot was charged to the sender's last loss, even if the log of that boot had just not arrived. | Such a read waits until the sender's log has passed its clock, or has been silent for 30 s. |
| A host with no log had no mark, so its count was forgotten once its readers' marks had moved on. | Marks keep gaps even when they do not move. |

My first version measured that silence by comparing the wall clock with the logs' clocks. In the simulator's recordings every read was then overdue at once. A follower now times its own wait.

**One host, several logs.** A host that loses its disk begins another log, and a copy keeps the old one. Options:

| Option | Found |
| --- | --- |
| Start the whole check again from its marks, as before | It needs a checkpoint in every log, which a copy may lack, and it replays every other node again. |
| Let the nodes move on to the next log between two rounds | Chosen. Sends are matched by the boot's nonce, so nothing else changes. A log that has forked still starts the check again. |

**Invariants after a loss.** They used to end at a group's first gap. The states at a cut are real whatever was lost, provided that no node stands before a gap in which it has sent, so they now go on.
A rule for old disks fails just there. But a design need not survive the loss of a majority, so from then on a false invariant is a gap that names it.
This is crude: over years, half of a group's nodes will each have lost something.

**A false alarm on the way.** Once, a follower stalled at a place that was in no log, and later checks failed. 205 more kills did not repeat it. The times in that run showed that the host had
not restarted and had reused no segment, which left the reader. Its window could end in stale bytes of the tail that looked like a frame. It filled the window to that size from the segment, found the real
block there, and moved on by the stale size. A test that changes a file between two reads shows it every time.

**A log that comes back.** A fault test gave a host a blank disk, and later a copy of its first one. The host's last log then began before its second had ended, and its oldest reads
were judged after newer ones: a false failure. Events from before the end of an earlier log are now replayed for the state, and a read among them that is out of order is passed over.
That is a gap, unless a follower had already judged it.

**Losses that look like a power cut.** Two were known: a host that is cut off from its keeper and then loses its disk, and a reboot on an old disk of which no copy goes further. I ran each in the simulator, with 200 ms of acknowledged requests in the loss.

| Loss | Another node read from it | Nobody did |
| --- | --- | --- |
| Cut off, and then the disk | A gap, wherever the copy ends | A pass. The lost tail names the copy's last event, and at most 200 ms and the restart. |
| An old disk, with a reboot | A gap | The same |
| An old disk, with no reboot | A gap | It was a pass, and is now a gap. |

The first two are what a pass promises. The third was not on the list. Its witness shows that the log went further, and no power cut leaves a witness. The host knew that, but its header said only "not vouched for".
The header now tells the two apart. A test had skipped just this case, with the remark that nothing could.

An answer of the fence that comes from beyond a record's end counts as a read only if its value is not the one that the record ends with. A host that rests answers the fence and records nothing, so the two cannot be told apart.
