# One function weighs what referees say

## The problem

Testers made lone nodes serve old disks in five ways. In each, some branch took a lack of evidence for a yes: a witness of another computer, a referee that had just joined, or one that had been cut off.

## The rule

`freshness/verdict.go` maps all answers to intact, lost or undecided, and does no I/O. Its tests go through every input for four hosts. `sealmodel` does not call it.

- A position that the log lacks wins, whoever has kept it. One whose loss was accepted is noted with the data, since a former referee keeps its last for good.
- Referees that know a position vouch. If one knows none, and the disk says that some referee once did, all other hosts must answer, and one must know.
- A lone node's outputs wait until one referee has heard of their flush. So after a reboot all of its referees must answer.

| Option | Why not |
| --- | --- |
| Hold replies only once a position has gone untold for some time | It bounds the loss, and does not end it. |
| A referee that has lost a running host stops vouching | Each power cut would need an operator. |
| Keep spares out of the ring | Moves and removals change the ring too. |
| The referee flushes before it answers | A second flush in each write, and a neighbour's slow disk would stall the node. |

## The price

On several machines, each flush of a lone node costs a round trip more. With two machines, the death of one stops the other's writes until an operator consents, or sets `old_disks = 0`.
With three or more it does not, since each host now has a referee on both neighbours.

## What no rule can see

If every disk goes back, the machines start with the bits that a power cut at that moment would have left. So any rule does the same in both runs: it loses the writes, or no cluster ever starts by itself after a power cut, which is promised.
The same holds for a copy of a folder in which no release has left a mark, once its original is out of sight.
