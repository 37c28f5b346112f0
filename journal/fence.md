# A fence: one round trip for the reads of all groups

## The problem

A read of the store cost more steps than a write shares: `Take`, `Probe`, two followers' `Listen`, two `Listen` at the leader, and `Answer`.
With 15 leaders on a host and few reads waiting for each, a round served little more than one read. A throwaway build that confirmed no reads ran at 1.25 to 1.31 of the release,
which was more than leaving out the flushes (1.13) or anything else. The rounds of a host's groups all go to the same few hosts, and all ask the same thing.

## The prototype

It kept reads in front of the node, asked two neighbouring hosts for the terms of their sure nodes, and passed the outcome to the design as `down[self]`. On 12 cores of a shared machine, ±0.04:

| Prototype | Rate |
| --- | --- |
| The fence alone | 1.04 |
| With replies interleaved with looks at the peers | 1.07 |
| All the prototypes' levers but the fence, as a share of all | 0.91 |
| No confirmation at all, on top of all levers | 1.09 |
| Questions as datagrams | 1.01: a datagram cost three quarters of a TCP send |
| Sleeping through requests until the next question | 0.97 in a closed loop, 1.03 within 20 ms |
| No least gap between questions | No gain within 20 ms: hosts with time to spare spent it on tiny turns |

It had the quorum rule and the word "term" in Go. Nothing of it was in the model, and `verify` took its answer on trust.

## The resource

| Option | Why not |
| --- | --- |
| A ticket: the design takes a number, queues its reads, and later reads who has answered that number | The host need hold nothing. But each read is queued, digested and taken out again, in two steps or more. |
| The read gives a count of nodes | Simpler to compile, and fewer choices in the model. It fixes the quorum rule as a count. |
| The set is read apart from the batch, and covers all requests read so far | Its model must remember evidence after the requests are gone, which adds states everywhere. |
| Publishing is an early send | It would be a split, with a hard case to reach, and gains nothing: a new term is flushed anyway. |
| **A view of a port, whose batch comes with a set** | Chosen. The model adds state only while a request waits at a node whose value another node gives up. |

**The reader is in its own set, and may be missing from it.** I first left it out. A group of one then always had its majority, and the exhaustive checks of one node would never have queued a read for a round again.

**Values are shown after their flush, and withdrawn at once.** Take a run with a crash, and drop the steps that the crash took back. Each value that another node saw was written by a step that remains,
and no later write had come. So the argument for the flush split still holds. The model shows a value at once, which allows more.

**The fence's part of a port exists only when it is used.** With a new initial value, the check of the way back to 0.3.0 would have run the new steps on old ports.

## The runtime

Hosts send each other their nodes' values as changes, on the connection that carries the answers, and forget them with it. So an answer is a few bytes, however many groups there are.
One number serves as the time at which requests arrived, as the question and as the evidence for `verify`: a reading of the Lamport clock.

- **Whom to ask.** The quickest hosts, and among equals the nearest by number, so that all groups ask the same two. A host that is 2 ms late no longer counts, and the next is asked.
- **When to give up.** No timer decides it. Requests go on as soon as no majority can be seen, because nodes show other values, are suspected, or run a version without the fence. The store then uses a round.
- **Rounds stay as they were.** For a while they asked all followers, one round at a time, since I expected them to be rare. [Pipelines made that wrong](#rounds-ask-the-quick-followers-again).

## Figures

`bench levers`, with five hosts on five cores of a busy machine, each lever on against off, with two standard errors. Off, the store had its old rounds in full.

| Case | Lever | Rate | Rate for each CPU second | Read p50 | Write p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Headline, load average 100 to 170 | Fence | 1.03 ±0.02 | 1.05 ±0.02 | 0.90 | 1.15 | 1.07 |
| Headline, load average 40 | Fence | 1.10 ±0.02 | 1.09 ±0.02 | 0.82 | 1.18 | 1.06 |
| Pipelined | Fence | 0.97 ±0.02 | 0.98 ±0.02 | 1.02 | 1.02 | 0.89 |
| One group | Fence | 0.99 ±0.04 | 1.01 ±0.05 | 0.99 | 0.99 | 0.98 |
| One client | Fence | 1.08 ±0.04 | 1.07 ±0.03 | 0.91 | 1.01 | 0.99 |
| Headline | Writes pass | 1.02 ±0.02 | 1.01 ±0.02 | 1.11 | 0.81 | 0.90 |
| Headline at 100,000 a second | Writes pass | | 0.98 ±0.01 | 0.98 | 0.87 | 0.90 |
| Headline, three runs | Least gap | 0.99, 1.03, 1.01 | 0.99, 1.02, 1.02 | 1.01, 0.97, 0.99 | 1.00, 0.98, 0.99 | 1.03, 0.96, 0.97 |
| Headline at 100,000 a second | Least gap | | 1.02 ±0.01 | 1.24 | 1.02 | 0.98 |

The first five rows are of a version that kept a port's requests in one order. I had guessed that a write would hardly notice one more round trip, and it lost 18%.
So a write now passes the reads of other connections. That costs a step of its own, since it arrived after the question and may not share their batch.

**A write never waits.** At first one did, if it followed a read of its connection. On one machine that cost pipelines 3%, which I took for copying. On ten machines, with 128 requests in flight on each connection,
the fence gave 0.85 of the rate, and at 1.5 million a second a p50 of 1.14: such a connection paid for the fence's round trip and then for the commit's. At 95,000 a second its reads had 0.97, and the least gap gained nothing.
Now such a write lets all that waits at its port go on without the fence, so that the round and the commit run side by side. The tables here are from before that.
It raised the ratchet's pipelined steps from 0.122 to 0.194, messages from 0.057 to 0.100, packets by 5% and allocations by 24%. Those were above the counts without any fence, since a round then asked four followers and not two.

**The least gap lost, and is gone.** It was 100 µs for each further port that waited, up to 800 µs. It saved 2% of the CPU, cost reads a quarter at a moderate load, and gained nothing on ten machines.
Without it no count of the ratchet moved by more than 0.3%. A question that is under way still delays the next by up to 800 µs.

The ratchet, for each operation, before and after:

| Load | Steps | Messages | Packets | Instructions |
| --- | --- | --- | --- | --- |
| Headline | 4.63, 2.44 | 2.19, 0.97 | 1.98, 1.68 | 31,500, 26,600 |
| Lone | 9.15, 4.47 | 5.04, 1.92 | 9.48, 7.30 | 74,400, 59,200 |
| Pipelined | 0.173, 0.121 | 0.079, 0.057 | 0.240, 0.242 | 7,520, 7,640 |

Pipelines gain nothing. Most of their reads follow a write of their connection and ride with its entry.

## On ten machines

Ten servers of 4 cores, 30 groups, a million keys and 500 connections. Each lever is on against off, over 124 slices, with two standard errors.
This was before 18c5f5a, so a write still waited behind a read of its connection, and "off" had the rounds that ask all followers.

| Load | Lever | Rate | Rate for each CPU second | Read p50 | Write p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 95,000 a second | Fence | 0.998 ±0.004 | 1.010 ±0.017 | 0.974 ±0.014 | 1.007 ±0.016 | 0.987 ±0.040 |
| | Least gap | 0.996 ±0.004 | 1.011 ±0.017 | 0.997 ±0.015 | 1.004 ±0.016 | 0.989 ±0.040 |
| | Writes pass | 0.998 ±0.004 | 0.985 ±0.016 | 0.999 ±0.015 | 0.837 ±0.013 | 1.013 ±0.041 |
| | Placebo | 1.000 ±0.004 | 0.998 ±0.016 | 1.003 ±0.015 | 1.014 ±0.016 | 1.018 ±0.041 |
| 1.5 million a second | Fence | 0.939 ±0.010 | 0.986 ±0.017 | 1.138 ±0.041 | 1.148 ±0.041 | 0.999 ±0.007 |
| | Least gap | 1.001 ±0.011 | 0.998 ±0.017 | 1.009 ±0.036 | 1.011 ±0.036 | 1.002 ±0.007 |
| | Writes pass | 1.001 ±0.011 | 1.003 ±0.017 | 0.986 ±0.035 | 0.984 ±0.035 | 1.002 ±0.007 |
| | Placebo | 0.996 ±0.011 | 0.992 ±0.017 | 0.989 ±0.035 | 0.989 ±0.036 | 1.002 ±0.007 |
| Pipelines of 128, at 2.6 million a second | Fence | 0.845 ±0.012 | 0.916 ±0.020 | 1.222 ±0.018 | 1.229 ±0.019 | 0.996 ±0.042 |
| | Least gap | 0.993 ±0.014 | 0.999 ±0.022 | 1.002 ±0.015 | 1.001 ±0.015 | 1.061 ±0.044 |
| | Writes pass | 1.006 ±0.014 | 1.010 ±0.022 | 0.993 ±0.015 | 0.994 ±0.015 | 0.968 ±0.040 |
| | Placebo | 1.003 ±0.014 | 0.999 ±0.022 | 0.998 ±0.015 | 0.999 ±0.015 | 0.979 ±0.041 |

The second load was more than the cluster could keep up with: its p99 was 2.8 s either way. So its latencies are those of a backlog.

On these machines the fence gained 3% of a read's time at the first load, and lost at the other two. Its gain in rate, 1.03 to 1.10, has been seen only on one machine.
Its lever is gone on the strength of that and of the ratchet's counts. The loss is put down to writes that waited, and **has not been measured on separate machines since they stopped**.

## Rounds ask the quick followers again

A pipeline that mixes reads with writes uses rounds, so they are not rare. They have all three of their old devices back: a round asks only the followers that confirmed the last,
a suspicion widens it, and rounds overlap on a slow network. The ratchet, for each operation:

| Load | Rounds | Steps | Messages | Packets | Allocations | Instructions |
| --- | --- | --- | --- | --- | --- | --- |
| Pipelined | Ask all | 0.193 | 0.099 | 0.256 | 0.153 | 6,440 |
| Pipelined | Ask the quick | 0.171 | 0.077 | 0.241 | 0.138 | 6,400 |
| Headline | Ask all | 1.737 | 0.509 | 1.672 | 0.701 | 21,690 |
| Headline | Ask the quick | 1.745 | 0.508 | 1.681 | 0.697 | 21,940 |

Pipelines are back at their counts from before the fence. The other loads pay about 1% more instructions, probably for two more guards to try.
The ratchet has no slow network, so what overlapping gains was not measured again. Letting such reads ride with their batch's entry has not been tried.

## What verify checks

A step records the nodes and the clock at which its last request arrived. A host that answers moves its clock past the question, so whatever it records later is later than that.
Each node that was seen must have shown the value before the read, and not have withdrawn it by the arrival.

A restart forgets the clock, so the next boot's clock says nothing when machines' clocks differ. A boot's value therefore ends, for each reader, when that has read a message of a later boot.
`verify` cannot know when a request really arrived. A runtime that lied about that would be left to the simulator's histories.

Mistakes planted in the runtime, under the simulator's random faults with three nodes. `verify` named the fence for each.

| Mistake | Seeds that failed |
| --- | --- |
| A node that shows nothing is counted, as an unsure one would be | 18 of 53 |
| A value is shown before its flush | 11 of 64 |
| An answer from before the read is used | 2 of 100 |

A value that is kept across a peer's restart was found too. A stale answer is wrong only while a deposed leader still serves, which is why so few seeds show it.

One old plant escaped at first: a read that takes an earlier round. In a group of one the fence could always have confirmed it, so the rule now allows it there. Three nodes find it.
