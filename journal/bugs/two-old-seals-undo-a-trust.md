# Two old seals undo a `trust`

**Found by** reading [the rule for seals](../seals.md), and then shown on five hosts.

**How it showed.** All five stop cleanly. Three return, are trusted, and confirm writes. Those three die, and two of them come back on snapshots of their disks from before the `trust`.
With the two that were away, they make a group that serves, without those writes. The file that lets a host go on without its referees does the same, and so does `old_disks = 0`, which promises that no disk goes back.

**Cause.** A start is safe from two old disks only if three referees know of it, and a waiver makes do with two. To the four that return, it all looks like one clean reboot.

**Why some group must wait.** Hosts A to E stop cleanly, and the disks of A and B are copied. Compare two runs.

1. C dies. A, B, D and E reboot and start.
2. D and E stay off. A, B and C are trusted, and confirm a write. C dies, and A and B get their copies back. A, B, D and E reboot and start.

In the second run only A, B and C ran, so only their disks and memories can have changed, and all that is gone. The four thus start with the same bits in both runs. Their clocks agree too, if the first run waits as long.
So any rule does the same in both. Either the four do not serve in the first, or the three confirm nothing in the second, or the write is lost.
It is the same if D and E never stop, and are only cut off meanwhile. So their memories are no better evidence than their seals.

| Way out | Cost |
| --- | --- |
| The four do not serve. | A seal would need all four referees, and five nodes are a quorum without any. With one machine dead, two planned reboots would again stop the groups until an operator acts, where they now [take 0.9 s](../seals.md#figures). |
| The three confirm nothing. | `trust` would need a fourth host, so a group that has only three machines left could not be opened. An operator can choose this today: start a fourth, if only on an empty disk, before clients return. |
| D or E returns only on an empty disk. | Too few then vouch for a seal. But only the operator can see to that, since the two know nothing of the `trust`. |
| Evidence outside the five disks, such as a counter in hardware or the folder that ran `trust` | Each start with a seal would depend on that. The folder is often on one of those disks. |

**Rules that were tried on paper.** That `trust` deletes the seals, draws new registers, or changes the seating or the secret: the copies bring the old ones back, and D and E never heard of the new.
That seals expire: the second run can be as short as a reboot. That one referee's objection outweighs three that vouch: only C could object, and it is dead.

**Fix.** The second way out. The waiver is gone, with its file and its caution. How many referees must know of a start follows from `old_disks` alone: three by default, and two with 1 or 0.
`trust` refuses, before it changes anything, if a host of the group could not reach so many. It does so for hosts of 0.5.0 too, which would still waive. An operator is present at a `trust`, and is not at a reboot, so this wait costs less than the first.

**Cost.** A group of five that has three machines left opens only with a fourth, which may be empty, or with `old_disks = 1`. The same holds for three of five after `down`.
The finder's script for [the doubts of sealed hosts](trust-of-sealed-hosts-lists-no-doubts.md) trusts three of five, and so now fails in its set-up. `TestTrustOfSealedHostsListsItsDoubts` takes its steps with `old_disks = 1`.

**Left.** A machine that was replaced, and then returns beside two disks from before that, is [a third old disk](trust-loses-writes-on-an-earlier-store.md).

**Tests.** `TestTwoOldSealsDoNotUndoATrust` in the audit trusts three hosts beside as few others as the tool allows, and gives a wrong opening a minute. For a while it gave only 1.8 s, which was too weak. `TestTrustOpensAGroupThatWaitsForReferees` has the refusal, and the way by `old_disks`.
In `sealmodel` the flaw `waived` is the old rule, and broke 1 walk of 40,000. The audit's fault "all reboot, and three are trusted" now starts a fourth host on an empty disk.
