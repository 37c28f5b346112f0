# The first runs on separate machines

Until these runs, no test had cut a machine's power, so nothing had tested `fsync`. This is what the runs
changed, and what went wrong in them. [scale-0.2.0.md](scale-0.2.0.md) has the figures of [the second runs](#the-second-runs).

## The read-back could not see a lost write

Found by reading the load generator before the first power cut. With `--machines` above 1, the final read-back accepted
any other load's value for any key. The preload is another load. So a key whose only write was lost would have shown
its preloaded value, and passed. Most written keys at the target are of that kind.

The read-back is now strict for each group that the machine had to itself, and a test rolls such writes back. It is
still lenient where two load machines share a group. The five-machine run therefore used one load machine and even keys.

To see that a power cut can fail a store at all, I also cut a build without `fdatasync`. I expected stale reads. Instead every node came
back blank and refused to serve. So the control shows that the cut drops unflushed data, and only the unit test shows that the read-back notices.

## A leader that only its clients cannot reach

On 600 machines, the network between one leader and all load machines was down for over 30 s, while its group's links worked. The leader had its
majority and stayed in term 1. Its followers kept redirecting to it. Nothing in the design can see this, since a leader with no requests looks idle. I recorded it as a limit.

## A horizon for each group: tried, and taken out

`verify --remote` checked a host-layout recording at 10 million events a second, and the one machine that I
looked at was 80% idle. I guessed that the cause was the single horizon: a log waits for the slowest Lamport clock
of the whole cluster, though groups that share no host have unrelated clocks. I made each log wait only for its peers, and
landed that before measuring it.

| Same recording, 1.87 billion events | Time |
| --- | --- |
| A horizon for each group (ran first) | 112 s |
| One horizon (ran second, with a warmer page cache) | 99 s |

With a horizon for each group, 1.73 billion events took 75 s and the last 7% took 37 s. That fits the hot group
being left to the end, with its leader on one core. The order of the runs favoured the second, but nothing showed a gain, so
I reverted the change. The fault runs' recording was checked while it was in. Why the machines idle is not known. Each round waits for the slowest machine and then for the judging, and that is the next thing to try.

## Memory after a restart

600 hosts held 83 GB in a steady run, and 139 to 183 GB some twenty seconds after a restart. Recovery reads whole files, and the
pages stayed with the process. A host now returns them once it has started. With one group of 416,000 keys on one
machine, a restarted host went from 152–170 MB to 76–112 MB. I did not measure it again on 40 machines.

## Pace

The adaptive pace follows a thread's wait for a core. Here the machines are 60% busy by their own count, and the pace
stays short. In 20 s runs on the same machines the hosts used 36.6 cores with it, 28.5 with a fixed 3 ms, and 24.0 with 5 ms. The median went from 5.4 to 9.6 ms. I left the
default alone, because p99 moved more between two runs of one setting (16.4 and 20.0 ms at 5 ms) than I could show between settings.

## Mistakes in measuring

- During the first ten-minute run I ran `go tool pprof` on one server, and it built itself there for about a minute. I ran the ten minutes again, and report both.
- In two of the three pace runs, my script stopped the servers in the load's last second. Their p99 is of no use. Their medians and cores are.
- I ran two clusters side by side to save time. They may have shared physical machines, and so disturbed each other.

# The second runs

These came after the log began to reuse segments, and `instep judge` could span machines. They found no lost write, no
history that was not linearizable, and no bad event.

## Cutting power in a reused segment

A reused segment has old, well-formed blocks behind the log's end. To know that the cuts met that case, the script that started
a machine again first read the header of each host's last segment: 183 of 196 said `reused`. Recovery keeps a copy of such a segment as `damaged-N-…`, with
a warning, since it cannot tell a torn end from damage there. I took that for a fault at first. It is meant.

`--follow` listed some nodes with a second gap, "did not stop on purpose", which a later check of the same logs did not. I did not find out why. Those hosts had all lost power.

## Stalls that were not the store's

The ten minutes in the node layout had p99 at 17 ms, where the first runs had 20.5 and 24. But p99.9 was 328 ms, where it had been 42, and leaders changed with no fault.
I suspected checkpoints and new segments. Three things spoke against that:

- The worst latencies of each second fell near 30, 60, 120, 240, 480 and 960 ms, as a retransmission's back-off gives.
- The leaders with the most gaps were on machines with few or no flushes above 100 ms.
- A plain TCP echo between the servers had round trips of 250, 500 and 1,000 ms, at the times and machines of the store's gaps, and also with the store stopped.

So I changed nothing. These were other machines than in the first runs, with flushes of 0.5 to 1.7 ms against 2.8, so the better p99 cannot be credited to the code either.

A last run of four minutes, on a fresh set of machines, had p99.9 at 18 ms and no gap above 54 ms.

The stalls also spoilt the rolling restarts on 40 machines, since the load's timeout of 1 s makes unknown outcomes by itself. I added a run on 10 machines with a timeout of 3 s, which had none. All three are reported.

## Longer pulls

`verify --remote` was slower than in the first runs, though replay had become faster: 142 s for 1.99 billion events, on 12 of 160 cores. The busiest log sets the number of
rounds, at 2 MiB each, and each round waits for the worst stall of 40 machines. A pull now goes on for up to 16 MiB. It cannot simply be that long, because the coordinator
holds its messages, and forgets a stream's oldest beyond 2^19. So it ends early at a number of messages.

| One recording in the host layout, 890 million events, in this order | Time |
| --- | --- |
| 2 MiB, soon after a power cut of all | 145 s |
| Up to 16 MiB, and eight commits newer | 59 s, with 2.9 GB at the coordinator |
| 2 MiB again | 127 s |

With 600 logs, each gets a smaller share of messages, so pulls grow mostly in the preload. That check took 50 s for 964 million events, on the quieter machines, with nothing to compare it to.

## Not done

The 600 machines could not be had, so that figure is still of release 0.1.0. The fixed paces and the build without `fdatasync` were not run again.

## The ten minutes again, with the longer pulls

One more cluster of 40, at `2290101`, had no gap above 66 ms in ten minutes. `verify --remote` took 106 s for 1.94 billion events, which is within the two minutes. The run of 142 s had
stalls as well as shorter pulls, so the gain cannot be credited to the pulls alone. It still uses only 16 of 160 cores. A later check of the same cluster took 94 s for 2.33 billion; I did not find out why it was faster.

The rolling restart with a timeout of 3 s had no unknown outcome on 40 machines either. Its longest gap was 120 ms, so the timeout of 1 s would not have been reached.

After the power cut of all, my script did not start `verify --serve` again on seven machines. That check gave `gaps`, named the seven, and found no bad event on the others, in 83 s.
I started them and checked again, which is the 94 s.

## Commits

The figures for release 0.2.0 in [scale-0.2.0.md](scale-0.2.0.md) are of these commits.

| Runs | Commit |
| --- | --- |
| Quiet: ten minutes, rolling restart and power cuts | `2290101` |
| Quiet: four minutes | `0d850dc`, which has the same code |
| Ten minutes in the node layout, with stalls; five machines | `06b65e5` |
| Faults on 40 machines, with stalls | `a77c88e` |
| The rest, unless marked | `ab89886`, with `verify`'s longer pulls |

In [figures-0.2.0.md](figures-0.2.0.md), the figures for cores and memory, splits and the tool are of `06b65e5`. Those for faults are of `8cba204`.

## What would limit a larger cluster

No cluster of more than 600 nodes has been run, so this is reckoned and not measured. A host's links do not grow with the cluster, but these do:

- **The hottest key.** One core serves it. If it gets 5% of the load, the cluster can do twenty times what that core can, whatever its size.
- **News of leaders.** A new leader sends a datagram to every host. After a power cut of 10,000 nodes, that is 20 million.
- **The slot map.** It names every node, and clients fetch it again after a redirect.
- **`cluster.toml`.** Every process reads all of it, at 180 bytes for each node.
