# One function weighs what referees say

## The problem

Testers made lone nodes serve old disks in five ways. In each, some branch took a lack of evidence for a yes: a witness of another computer, a referee that had just joined, or one that had been cut off.

## The rule

Package `freshness/evidence` maps all answers to intact, lost or undecided, and does no I/O. Its tests go through every input for four hosts.
`sealmodel` calls it, for seals and for a node that arms no witness. That node is killed at any step, goes back to snapshots, runs on two computers, and gets new referees.

- A position that the log lacks wins, whoever has kept it. One whose loss was accepted is noted with the data, since a former referee keeps its last for good.
- Referees that know a position vouch. If one knows none, and the disk says that some referee once did, all other hosts must answer, and one must know.
- Outputs wait until half of the referees have flushed their position. So after a reboot a majority must answer: both neighbours of a lone node, or three peers of four.
- With a witness half are enough, unless one has noted [a start that may have been on another computer](bugs/a-first-computer-gives-tickets-again.md). An empty disk has no witness.

| Option | Why not |
| --- | --- |
| Hold replies only once a position has gone untold for some time | It bounds the loss, and does not end it. |
| A referee that has lost a running host stops vouching | Each power cut would need an operator. |
| Keep spares out of the ring | Moves and removals change the ring too. |
| The referee flushes once a second | It was so at first. A power cut of all machines then hid a snapshot from its last second. |
| One referee of four is enough for outputs | Each reboot would need all four. |

## The price

On several machines, each flush of such a host costs a round trip and a referee's flush more, and so does each hop of a protocol between such hosts. That was not timed.
A node that reaches fewer than half of its referees confirms nothing until an operator consents, or sets `old_disks = 0`. So a design that would serve with a minority no longer does by default, and nor does a program whose neighbours have ended.
With two machines, the death of one stops the other's writes.

## What the model leaves out

Its referees keep their disks, which [hid a bug](bugs/a-referees-old-disk-vouches-for-an-old-disk.md), and none comes back after it has been replaced.
Disks from before any referee had heard of the node were left out at first, and [broke the rule](bugs/a-first-disk-passes-while-former-referees-are-silent.md).

## What no rule can see

If every disk goes back, the machines start with the bits that a power cut at that moment would have left. So any rule does the same in both runs: it loses the writes, or no cluster ever starts by itself after a power cut, which is promised.
The same holds for a copy of a folder in which no release has left a mark, once its original is out of sight.
Refusing until an operator consents is that second choice. It would also stop each planned reboot of a lone machine, since a snapshot of a clean stop has the bits of that stop.

## Rot in a bare page

[A bare page](one-write.md) has one copy, so rot there is not mended. It is then like rot in any earlier page: the node boots unsure and catches up, or its host refuses the disk.
Hosts that cannot catch up, which include the store's with one replica, keep both writes. So it costs no more than the loss of one disk. This was reasoned, and not run.
