# What the running checker spends

**Problem.** On real machines the checker took 23 to 40% of the servers' CPU time, and may take a quarter. I aimed to halve it, and did not.
All figures are from a machine with two to fifteen times more work than cores. Two versions always ran at the same moment.

## On several machines, polling was a large part

Ten machines on loopback had 4 hosts and 15 nodes each, and the target's load for each machine. The small checkers, which replay nothing, took 40 to 45% as much as their workers.
In a run that the machine's load had slowed to a fifth, replay was only a third of the workers' time.

| Cost | Change |
| --- | --- |
| A round looked at each of a share's 15 logs up to three times, to find a consistent cut. | A follower looks once. What it finds waits for the next round, whose look vouches for it. The verdict is one poll later. |
| Busy rounds came each 750 ms, out of step with the reports, so some reports went out twice. | Each 900 ms, with one report. Ten or more logs that all rest are polled as seldom. |
| A duty woke ten times a second, and parsed its report each time. | It waits for its worker's news. A report is parsed once. |
| Each report opened a connection to each of seven machines. | Connections are kept. |
| A host worked out all the cluster's shares for each report. | Once. |
| The memory limits were read five times a second. | Once a second while 2 GiB are spare. |

| CPU seconds for 30 s at 95,000 a second | Servers | Workers | Small checkers | Share |
| --- | --- | --- | --- | --- |
| Before | 173, 185 | 21.8, 27.2 | 9.9, 11.3 | 18%, 21% |
| After | 134, 182 | 19.4, 21.5 | 2.6, 3.1 | 16%, 14% |
| Before, idle for 15 s | 15.3 | 10.1 with the small checkers | | |
| After, idle for 15 s | 9.0 | 2.3 with the small checkers | | |

The first run after the change had larger batches, and so fewer events. The real machines' workers spent nearly three times as much on an operation as these, and have not been measured again.

## Replay itself is flat

| Change | 60 groups | One pipelined group |
| --- | --- | --- |
| As a queue is drained, the keys in its next 16 items are prefetched. A prefetch follows the probe, where it had touched whatever entry was in the first slot. Pools take blocks that share spans. | 9.5 to 9.5 s, and 13.5 to 12.5 | 8.0 to 7.0 s |

With 60 groups on one machine the share was 25% and 30% before, and 27% and 30% after. So that shape gained nothing, and misses the quarter.

| Guess | Found |
| --- | --- |
| A profile-guided build inlines the small calls. | 17.1 s against 17.2 and 16.7, and 14.4 against 14.6. |
| Huge pages help the tables. | 12.4 against 12.5 s, and 10.8 against 10.7. |
| Keys can be prefetched when a batch of requests is read. | They are used thousands of requests later, and have left the cache by then. |
| 32 workers cost more than 8 because the collector runs more often. | Half as many collections saved nothing. With every core busy, 32 cost only a fifth more than 8, so most of the doubling on a quiet machine is probably two threads sharing a core. |
| Steps run many needless instructions. | A read's answer takes 32, and an append about 40. The whole loop is a sixth of the time. |

| Not built | Why |
| --- | --- |
| Followers share one decoded copy of a message | From the profile I reckoned 4%, and one worker would have to take a whole group. |
| Put a share's followers in one host of each machine | Each log would be fetched by two checkers and not four. But when a machine is lost, its groups' new leaders could all land on one core. |
| A host sends only the wanted nodes' events | The checker could then not check the log's sums. |
| One table for a group's five replicas | It is the only large saving of memory: the tables are three quarters of the heap, at 136 bytes for 120 of key and value. The replicas are replayed on different cores and stand at different places, so it needs versions. |

## The tests

`internal/trace/verify` took 99 s and 139 CPU seconds, one test after another. It now takes 18 to 28 s and 82 CPU seconds, with more tests. They run side by side, and each scenario is simulated once.
Two fifths of the test process had gone to a real fault: a large set was sorted anew whenever a step went through it after an edit, and a sequence that had lost its head was digested slowly and twice.
