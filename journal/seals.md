# A clean stop that survives a reboot

## The problem

The witness is in memory, so every reboot made a node unsure, and so did every restart of a container. With one machine of five dead, two that stopped cleanly and rebooted took all 15 groups down for the 40 s that were watched. etcd served after 0.6 s.
After a power cut of all, four whole disks waited too, where etcd took 1.0 s.

## The rule

A host that stops cleanly writes its witness into a *seal* on its disk. A copy of the disk has that too, so the seal may count only if the host has not taken part since.

- Each start after a seal or a reboot draws a random id. The host has no links until three of its four referees have that in their *registers*.
- A seal counts if three referees know of no start that it lacks, and still have the registers that it names.
- A register is in memory, and goes into its host's own seal. So one that may have forgotten something is a new one.

Two sets of three share two referees. The host's own disk is one of the two that may have gone back, so one of those referees knows.

It is all in the runtime: a seal that counts puts the witness back, and the boot is `intact`. So no design, model or recording changes, and each design that arms its witness gains.

## Weaker rules

`sealmodel` extends the abstract Raft by which the rule for old disks was chosen. The figures are walks that fail, of a million.

| What is left out | Walks |
| --- | --- |
| The id is stored in the seal, so that a start can be repeated | 295,188 |
| A start that still has its witness is not registered | 65,822 |
| Nor is a start without a seal, as on a volume that failed to mount | 39,330 |
| Any register may vouch | 22,112 |
| Two referees of four | 20,600 |
| A host that waits keeps what it hears only in memory | 293 |
| A host whose seal counts takes over no starts from its referees | 56 |
| A register keeps its name though its seal has not counted | 30 |
| One round of questions, so that answers of different moments add up | 1 |
| Nothing | 0, and 0 of 88 million |

**Wrong guesses.** The first idea was only that three peers store that a seal was spent. Rows two to four each break that.
The first walks, of single messages, missed the last three rows in 400,000 each: those take three or more disks to go back, one after another. Half of the walks now move by whole restarts and rounds, and leave Raft out.
The last row still shows only once in a million, so this is evidence and no proof. The model has five hosts of one group, and no `replace`. The figures are from before it called `evidence.Seal`, and before its hosts could give up a seal and link early, as for a `trust`.

## The price

A host that left a seal needs three referees even if it still has its witness. That cannot be avoided. Suppose that two such hosts served with a third alone, and went back to their seals when that died: to the other two, this looks exactly like the clean reboot above.

So after `down`, three of five no longer serve by themselves, unless `old_disks` is below 2, and neither do they if two were stopped cleanly and a third is stopped and started. To keep that rare, a host leaves no seal if two of its referees have *failed*, or if it restarts by itself, as in `restart` and `upgrade`.

| Option | Why not |
| --- | --- |
| No seal whenever only two referees answer | With one machine dead, the second of two to stop would leave none, and the first would lose a referee. That is the outage above. |
| Count a referee that said goodbye for only a few seconds | The same, if the two stop a minute apart. |
| Boot unsure, and become sure when the seal counts | Every design would need an order for it, and the recording a new kind of boot. |
| Number the starts | A host on an empty disk knows no number to go on from. A set needs no order, and is begun anew at 4,096. |

A stop waits up to 0.5 s for a silent referee. With `old_disks` below 2, a host links once two referees know of its start. It goes on trying for three, and leaves no seal until it has succeeded. No operator can waive the third otherwise, since [two old seals could then count](bugs/two-old-seals-undo-a-trust.md).

A host that still has its memory takes over no start of its own from the referees. One that it lacks was [on another computer](freshness.md#another-computer), and a seal and a reboot must not make that host's old disk count.
The model has neither lives nor foundings, and so missed [three ways to lose writes](bugs/seals-let-an-old-disk-count.md).

## Figures

On five machines in network namespaces with ext4 disks, at 5,000 requests a second, the two rebooted and all groups served after 0.9 s. The 248,561 requests were linearizable, and the recording passed. That is one run, on a shared machine.

## Power cuts: `old_disks`

A power cut leaves no seal. If at most `old_disks` disks can have gone back, any nodes are a quorum as long as the absent, the blank and that many together are a minority. The default is a minority itself, which is the old rule.
The setting reaches a node as an order at each boot, so it needs no new build, and no message changes. A node that has missed a `trust` then counts as blank, or unsure nodes could elect a leader without one of the trusted.

With 0 and with 1, none of 12 million walks failed. With one node fewer, 5,482 of a million did at 1, and 454 at 2. With one more blank node, 4,729 did at 0, and 131 at 1.
The library's own `disks0.cfg` and `disks1.cfg` take 100 walks each. With rollbacks let in, the first lost a write in its 90th.

With `old_disks = 1`, four machines of five served about 0.6 s after their return from a power cut: the gap was 3.6 s, of which they were off for 3.

## What it does not mend

With three replicas, a seal would need both referees, and all three are a quorum anyway. So it is not used there.
Designs that do not arm their witness [still wait for a dead referee](bugs/a-dead-referee-keeps-a-majority-down.md). With five replicas a seal would open them, but they would pay the price above, and some of them serve with a minority.

Moves, and a disk too full for `.lives`, [were mended later](bugs/a-first-computer-counts-again.md).
