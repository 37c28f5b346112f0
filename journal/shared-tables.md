# One copy of a group's tables in the checker

**Problem.** The running checker took as much memory as the hosts, and may take half. A worker replays all replicas of its groups, and held five copies of nearly the same table.
Its check of a stopped recording had also become slower than that of release 0.3.0.

All figures are from a machine with three to fifteen times more work than cores, which counts no instructions. Versions ran at the same moment, and such pairs differ by 5 to 10% with no change.

## Sharing

| Option | Judgement |
| --- | --- |
| One table with versions by position in the log | It would have to know what a log is, and that replicas apply the same one. |
| An index for each replica, over shared entries with counts | By my reckoning 220 bytes for a key, since five indexes are nearly half an entry. |
| One index, and in each entry a bit for each table that holds it | Chosen. About 150 bytes for a key of 120, where five tables took 750. |

A table joins an entry only if the key's and the value's bytes are equal, and leaves it to change it. Its count and digest are its own. So sharing decides nothing, and hides no difference.
The bits replace the entry's cached digest, so an overwrite hashes the old value. Replicas stand at different places, so a hot key has up to five entries, and freed ones are used again.

A table's clones may be anywhere, so weak pointers say when its bit is free. A cleanup function could have freed an entry that a running step had borrowed, so bits are freed only between rounds.
One lock guards a variable's entries. A worker therefore takes a whole group, and others help it only when no group is left.

Only a variable that is itself a function from strings to strings is shared. Tries, logs and queues are not.

## CPU time

The recording has 60 groups, a preload of 500,000 keys and 2.1 million operations: 11 million events in 704 MB. Figures are user and system seconds.

| Change | Workers | Before | After |
| --- | --- | --- | --- |
| A table keeps its digest by buckets. A sample had read, hashed and sorted its bucket, which was 40% of the profile. | 4 | 32.3, 35.3 | 20.7, 21.1 |
| Sharing, with all below, but samples as before | 4 | 35.4, 36.1 | 32.3, 35.3 |
| A worker takes a whole group | 4; 32 | 17.4, 17.6; 21.4, 23.1 | 17.4, 18.2; 21.0, 23.5 |
| Up to 24 MiB of garbage for each core in `verify` | 32 | 21.0, 23.5 | 20.8, 23.2 |

So only the first is a resolved gain. The third is for contention, which a crowded machine cannot show. `GOGC=400` had suggested 6% for the last.
Release 0.3.0 took 17.1 and 18.5 s for its own recording of that load, beside 18.9 and 20.7 for this one, which has 5% more events. On the older recording the new checker took 17.9 and 19.2.

**The roofline.** 228 million operations in 60 s leave each 8.4 µs of one of 32 cores. Reading and hashing its 270 bytes takes under 0.2 µs, and its few cache misses about as much.
The generated code replays one in 1.8 µs. The evaluator took 6.7 to 8 here, and 13 on 32 busy threads when that was last measured. The distance is interpretation, and the profile is flat again:
the loop 16%, queues and logs 7%, the collector 8%, puts 6%, decoding 5%, sends 5%, forms 5%, digests 4%, reading 6%, idle notes 3% and invariants 3%. So 60 s needs a typed back end, or fewer events.

**Wrong guesses.** I took the audits for a large cost: without them it was 16.5 and 18.2 s against 17.4 and 18.2. I expected five times fewer cache misses from whole groups, and prefetching fell from 4.4% only to 3.3%.

## Memory

Five machines on loopback had 15 groups, 500,000 keys and 100,000 operations a second. Figures are resident MB for one machine, 10 s into the load and at its end, in one run each.
Worker and keeper each count the same 30 MB of the program.

| Change | Worker | Keeper | Host |
| --- | --- | --- | --- |
| None | 405, 290 | 77, 102 | 314, 165 |
| Sharing, less headroom for what is scanned, and the keeper's messages in reused blocks | 320, 151 | 99, 117 | 325, 185 |
| At most 32 MiB of headroom for bursts | 128, 127 | 91, 108 | 323, 183 |
| Kept: 128 MiB for the worker and none for the keeper, which fetches checkpoints through one buffer | 232, 138 | 80, 80 | 315, 164 |

The keeper first grew: the hosts' rule for headroom took its start for a burst. With 32 MiB a worker that started again took 5.6 CPU seconds in place of 3.9 to 4.7, which is why bursts get more.
At this size the checker misses the half, since the two processes take 115 MB with no key. With the target's 1.25 million keys for each machine and its load, the worker took 370 MB and the keeper 75, beside a host's 1,014: 44%.
That was with 32 MiB for bursts. With the kept settings, and three times the load offered, they took 403 and 79 beside 1,015: 47%.

## Starting again

A worker with 4 cores kept 3.3 busy, and was at the present after 2.1 s, from 364 MB of copies. The time goes by the log since the nodes' bases, and not by loading them.
At the target's size and its own low priority, on the crowded machine, one had used 9 CPU seconds after 14 s and had not caught up.
A keeper's bases there may be three minutes old. At three times the target I reckon that at up to 37 CPU seconds. The worker could write bases of its own, which cost the network nothing; that is not built.
