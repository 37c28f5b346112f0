# Leaving sick machines

**Problem.** On 40 machines, one that added 120 ms and one that lost 10% of its packets led for as long as that lasted, and set the cluster's p99. A leader that reached no client kept the lead.
And the store handed the lead to its first node every 5 s if that node kept up with the log, even when it could not win the election that followed.

## Who decides

| Option | Why not |
| --- | --- |
| The design measures round trips and flushes | Clocks and averages would multiply its states, and every design would write them again. |
| The watcher calls a sick node suspected | Its followers would elect without it, and writes in flight would have unknown outcomes. A handover loses none. |
| The runtime advises by the order `move` | Chosen. The handover stays in the design, where it is checked. |

The return to the first node had to leave the design too. With it there, the runtime would have needed an order that means "stay", and would still have had to bring back the leaders that it had moved.
Two plots had reached the handover through that return. They now give the order, and a goal shows that they still reach it.

A handover had one beat, 100 ms. A leader whose packets take 120 ms cannot drain its requests in that time, so it could never leave under load. It now has six.
At first `move` still needed a leader that serves. The judge of splits then found no crash that loses the handover's step, since a serving leader had nothing unflushed. It now needs only a leader.

## What counts as sick

- **Against the group's median**, not its best. Otherwise one very fast disk would draw every leader, and a slow network everywhere would look like sickness.
- **The link to a majority**, not the worst link. A sick machine spoils one link of each neighbour.
- **The least round trip** of half a second. The mean includes the wait for a busy loop, so whichever host leads a hot group would look sick, and the lead would wander.
- **The quicker of the last two flush times**, forgotten after a second unless it was over 250 ms. A smoothed time would keep one slow flush for as long as the cluster is idle.
- **Segments that were really lost.** On a busy machine's loopback, a host was twice found to "lose packets". Of that machine's 166,625 retransmissions, the receivers had reported 163,734 as duplicates. Those no longer count.
- **More tolerance in a noisy group.** With a load average of 100 to 430 on 32 cores, the first version changed terms 21 and 24 times in ten minutes, and release 0.2.0 never. Each move was for long round trips:
  on a starved machine even the least of half a second is sometimes 100 ms. The limit now rises with the group's recent jitter, and the symptom must last 1 s in place of 0.5. That gave up the goal of leaving within 1 s.
- **Each relapse doubles the time to recover.** The worst case is a host that is slow only while it leads. It gets the lead eight times in the first ten minutes, and then once in ten.

The margins of 20 ms, 2% and 25 ms are guesses. [failover-runs.md](failover-runs.md) has the runs. A machine that adds less keeps its leaders, and can double a p99 of 10 ms.

## Sick followers

A read's round asks only the followers that confirmed the last one. A follower that loses 10% of its packets is usually among the quickest, and then holds every read until the next beat.

| Option | Why not |
| --- | --- |
| Always ask one more | Half as many messages again for each round of a calm cluster. |
| Let the design shun a follower that missed a beat | The beat itself makes TCP resend, so the follower seldom looks silent. |
| The orders `sick` and `well` | Chosen. While a sick follower is among the quickest, the leader asks all. |

## A leader without clients

Followers count the redirects that name each peer. The first version had each follower decide when to hold a redirect. In the simulator, clients with a timeout of 1 s came back to a different follower each time, and waited 3.1 s.
Now the leader says when one more redirect would move it, and the wait is 2.2 s. That version also counted the order to move as a client's request, so the lead came back.

That helped only clients like our own load. Stock libraries keep dialling the leader, and ask others just for the slot map. Counting those requests would move leaders whenever an idle application refreshes its map.
So the leader has the kernel probe the connection that it last answered. An idle client's kernel answers, and one without a route does not. This costs two system calls when a group's requests pause.

No signal tells a client that ignores redirects from one that cannot follow them. If it is the only client, the lead goes to it. The lead follows past a minority of the group at most, and then stays for 30 s.
