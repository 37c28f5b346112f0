# What a broken-off recording proves

**Problem.** A loss was a gap only if another node had read from it. A design whose nodes send nothing therefore passed whatever was lost. With 500 acknowledged tickets on a lost disk,
of which the 101st was a bad event, the verdict was `fail` with the copy, `pass` with one bit of it flipped, and `pass` without it. Each pass spoke of the node's "last instant".
An old disk was worse: its keeper discarded the only record of what the host had done.

**The rule.** Flushed events may be missing unless something shows that they are not. That is then a gap, whatever was read.

| What the host has now | What shows that nothing flushed is missing |
| --- | --- |
| Its disk, after a power cut | The disk itself |
| A log that ends before what a checked block says was flushed: an old disk | A copy that reads to the end that its keeper noted, and whose stream was live when it broke |
| An empty disk, or no folder | The same, or a witness at the last checked place |

The same run now gives `fail`, `gaps` and `gaps`. The second says that 19,639 bytes and 318 ms cannot be read.

A live stream vouches only for its own end. The protocol's model found a power cut, and then a lost disk while the next part held only the past, where the first part's end seemed to be the last.
So a keeper notes the clock that the host had reached when it granted each stream, and what was heard of and never arrives is a gap.

**Damage to a copy** is a gap if the part has ended, so that the rest is still judged and a real bad event is not hidden behind it. In a part that is still written it is a failure, as in a host's own log:
there is no later part to go on in, and `acknowledge` moves the check past it.

**A lost tail has a length.** A host that is cut off from its keeper and then loses its disk looks just like one that lost it at once. Timing cannot tell them apart, so the verdict no longer says "instant".
It gives the time from the last checked event until the node ran again. That includes the time for which it was down: 0.7 to 2.1 s in the runs that tested this.

**What it costs.** More runs give `gaps`: a lost disk with no checker running, a host that never started, and a host that is down while its stream was behind, until it returns.
An old disk with no copy at all still looks like a power cut.
