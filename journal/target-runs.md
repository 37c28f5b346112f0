# The target on 40 machines

These runs closed the work on release 0.3.0. Each was made once. [figures-0.3.0.md](figures-0.3.0.md#many-machines) has the method and the main figures, and this entry has the rest.
Unless a section says otherwise, the code is `0555625`. The servers had 4 cores, 16 GiB and a data disk of 8 GiB. A script on each sampled its processes every 3 s, and another machine asked `status` as often.
The hosts' text logs were kept off the data disk, so that they outlasted power cuts.

## Ten minutes

Release 0.2.0 ran first, for two minutes, with today's load generator. Earlier, on thirteen of these machines, its p99 had gone from 13 to 19 ms within ten minutes, so small differences between runs mean nothing.

| At 380,000 a second | 0.2.0, 120 s | 600 s | The next 100 s, with a backup |
| --- | --- | --- | --- |
| Read p50, p99, p99.9, ms | 11.0, 32, 92 | 11.8, 33, 54 | 10.9, 27, 42 |
| Write p50, p99, p99.9, ms | 11.4, 33, 94 | 13.3, 35, 57 | 12.0, 28, 43 |
| Read p99 by load machine, ms | 24–45 | 29–36 | 23–28 |
| Preload, s | 21 | 31 | |
| Cores of hosts, checkers and tunnels | 30.1, none, 22.7 | 27.9, 4.2, 19.4 | |

Neither release met 20 ms. Release 0.2.0 [once had 11 ms](scale-0.2.0.md#higher-rates) in this layout, on other machines and with 20 load machines where there were now six. These six were half busy by their own count.

The checkers needed about 80 s for the preload. I waited only 30 s after it, so the ten minutes began 50 s behind, and caught up in 13 s. Stand-ins started for ten shares meanwhile, which doubled their machines' checker memory to 3 GiB for a while.
After that the verdict was a median of 3.0 s behind, and once 18 s.

The backup took 77 s, all of them under load.

## Twenty faults

They came 12 s apart at the target's load, on the cluster of the ten minutes. The machines were drawn at random. Seven faults hit two machines, about a second apart, and five were losses: a power cut, and then an empty folder. Each machine started again after 3 s.
The history was linearizable, and no answer of 101 million was wrong. Read p50, p99 and p99.9 were 15, 64 and 7,100 ms.

| Faults | Gaps in the recording |
| --- | --- |
| 14 of the 15 power cuts, and 4 of the 5 losses | None |
| A power cut of two machines | 2 messages, 12 ms |
| A loss 24 s after a power cut of its keeper, which also checked its groups | 4 nodes, 132,368 messages, **248 to 582 s** |

The long gaps began before a moment at which `verify` had passed, and the copy that I looked at had every segment. [A mend was tried](minority-gaps.md#a-lost-log-that-was-ended-too-soon), and [they came back](#the-twenty-faults-again).

The verdict was a median of 61 s behind, and at most 97 s. A checker that restarts replays each node from its last checkpoint, which can be ten minutes old. Checkers then used 14 cores, against the hosts' 32, and up to 5.4 GiB on one machine.

**A long outage, explained.** Six groups gave no answer for 12 to 14 s, and no other for over 1.5 s. Two machines had lost power, and a neighbour of both did so 12 s later.
A host took 4 to 19 s to start after a power cut, with a median of 9 s, since it replays its log on a busy machine. So three of five were down. No host logged that it was full.
The same may have caused [the outages of 21 and 91 s](long-outages.md), where faults came every 8 s, but that cannot be shown now.

## A power cut of all

This followed the twenty faults, in a load of 50 s. All 1.37 million written keys read back, no answer was wrong, and the history was linearizable. One group was shared by two load machines, and its read-back is the [lenient kind](scale.md#the-read-back-could-not-see-a-lost-write).

Groups gave no answer for 9 to 24 s, with a median of 14 s. Hosts took 4 to 21 s to start. Release 0.2.0 had [4 to 7 s](scale-0.2.0.md#faults), on other machines and a younger cluster, so the two do not compare.

The recording gained eight gaps of at most 20 ms, as such a cut may leave. It also gained one that it should not have: a node's "older segments were deleted before they were checked", for 1,370 events and 563 messages.
The restarted checkers had gone back up to 16 minutes. The cause was not found.

## Thirty minutes at three times the target

This was a new cluster, and the load began once its preload had been checked, which took 70 s. No answer of 2.05 billion was wrong, redirected or of unknown outcome, 34 million keys read back, and `verify` passed with no gap.

| Mean of the servers, MiB, in each six minutes | 1 | 2 | 3 | 4 | 5 | Most on any |
| --- | --- | --- | --- | --- | --- | --- |
| Hosts' memory | 1,356 | 1,438 | 1,425 | 1,459 | 1,456 | 1,840 |
| Checker's memory | 1,443 | 1,437 | 1,452 | 1,465 | 1,473 | 3,099, as a stand-in after the preload |
| Disk | 3,799 | 5,389 | 5,686 | 5,664 | 5,663 | 6,100 |

The checkers' memory still grew by about 1 MiB a minute at the end. They took 24% as much processor time as the hosts.

**The limit of 10 s was missed.** Eight of 574 looks were over it: seven in a row in the second and third minutes, up to 23 s, and one of 10.3 s. The ten minutes had one such spell too.
In both, one machine's checker used almost no processor time for 10 to 15 s, though the machine was only half busy by its own count, and then caught up. Whether it was starved or waiting was not found. A stand-in starts only at 30 s.

## One-core machines

The budget allowed 300, so this run had half of the target: 60 groups in the `node` layout, 25 million keys, and 190,000 operations a second for a minute. It is of `3753b1a`, and had six load machines of its own. It ran during the thirty minutes, and the two may have shared physical machines.
The preload took 13 s. No answer of 11.4 million was wrong, redirected or of unknown outcome, and read p99 was 52 to 100 ms by load machine. `judge` passed; its own light load ended with four requests unanswered.

## The twenty faults again

The same faults ran on `3753b1a`, which has the mend for lost logs and flushes their copies. The cluster was new, and had taken 270 s of three times the target so that its logs were about as long; read p99 was 40 to 48 ms by load machine then.
The history was linearizable, and no answer of 101 million was wrong. Read p50, p99 and p99.9 were 14, 61 and 700 ms, and no group went unanswered for over 1.1 s. Hosts took 5 to 19 s to start, and the verdict was up to 100 s behind.

All 15 power cuts and 3 of the 5 losses left no gap. **The long gaps remain:** nine nodes have one, with 211,356 messages in all.

| Run | Lost machine | Groups | Their checker had restarted, s before | Gaps, s |
| --- | --- | --- | --- | --- |
| First | A | 108, 109 | 22 | 248, 408 |
| First | A | 111, 113 | 21 | 319, 582 |
| Second | A | 111 to 113 | 20 | 27 to 388 |
| Second | B | 12 to 14 | 10 | 125 to 334 |
| Second | B | 24 to 26 | 33 | 10 to 13 |

In each row the groups' checker had restarted shortly before, and was probably still replaying up to its marks. The lost machine's other groups have no gap. B's keeper never lost power, so a keeper's fault is not needed.
The next thing to try is a test that restarts a checker far from its checkpoints, and replaces a disk before it has caught up.
