# Cells, and who checks them

**Problem.** On one ring of machines a host had eight peers. With three hosts on each machine, a share of groups lay on 15 hosts, and each host was in five shares.
Once each share is a stream from each of its hosts to its checker, that is five streams a host. With zones the ring was also uneven, and a checker could hold nodes of its own share.

**Choice.** `plan` divides the machines into cells of as many as a group has nodes. Machines that are left over enlarge some cells, and inside a larger cell groups lie on a ring, as before.
So the old placement is the case of one cell, and there is one mechanism.

These are counts from `Place` and `Shares`, for groups of five and three groups for each machine:

| Machines | Hosts on each | Peers: ring, cells | Most shares of a host | Nodes on a machine | Shares checked by a holder |
| --- | --- | --- | --- | --- | --- |
| 10 | 1 | 8, 4 | 5, 5 | 15, 15 | 0, 0 |
| 40 | 3 | 8, 4 | 5, 3 | 15, 15 | 0, 0 |
| 40 in three zones | 3 | 8, 4 | 6, 3 | 12–18, 15 | 0, 0 |
| 10 in zones of 4, 3 and 3 | 1 | 8, 4 | 6, 5 | 12–18, 15 | 0, 0 |
| 10 in zones of 6, 2 and 2 | 1 | 9, 9 | 8, 8 | 9–24, 9–24 | 8, 0 |
| 9 | 1 | 8, 8 | 5, 5 | 15, 15 | 0, 0 |

Fewer peers did not by themselves lower latency where that was tried, so no gain in speed is claimed here.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Machines left over | They enlarge cells, evenly. | Leaving them idle wastes up to four machines. One cell with all of them has up to eight peers. |
| Which machines, without zones | Neighbours in the list | Dealing them out in turn. Whoever lists racks in turn, as the manual once advised, could get a cell in one rack. |
| With zones | Each cell gets its part of each zone. There are fewer cells if one has no room for a group, or crowds a machine. | Cutting the ring into lengths, which can put three of five in a zone. Zones of 5, 5 and 3 in two cells would put 18 nodes or more on one machine, where the ring has 15. |
| A share | A run of consecutive groups, one run for each machine. On a ring that is the share that it was, so saved progress stays valid. | One share for each cell. A host would have one stream, but one machine in five would do all the checking. |
| Its checkers | A least-cost assignment for each rank | Exchanges between pairs of shares. They stuck with one share of 40 checked in a zone of its own nodes. |

The assignment takes 86 ms for 999 shares, where the old choice took 211 ms.

## When a machine fails

I expected a cell to concentrate the cost of a failure. For one failure it does not: on the ring too, a machine's three groups lay on the same four neighbours, and those four led its other twelve.

Ten machines on loopback with 30 groups. Each of five machines was killed in turn, and came back with an empty disk:

| | Ring | Cells |
| --- | --- | --- |
| Most groups that a survivor led, where 3 is usual | 5, 4, 5, 6, 5 | 5, 5, 4, 6, 5 |
| Machines that could take its leaders, and refill it (from the placement) | 4 | 4 |
| Machines with a group that has lost a node (from the placement) | 8 | 4 |
| Leaders 12 s after its return | 3 on each | 3 on each |

They differ when several machines fail. These are calculated, for 40 machines, 120 groups and failures at random:

| | Ring | Cells |
| --- | --- | --- |
| Two failures share a group | 21% | 10% |
| Groups that then have no node to spare | 7.5 on average | 15 |
| Three failures stop a group | 2.4% | 0.8% |
| Groups that then stop | 5 on average | 15 |

So an outage is a third as likely and three times as wide.

**Cost.** [Leaders that move off a busy host](balancing.md) stay in their cell. On the ring, load could pass from neighbour to neighbour. What that costs with uneven keys was not measured.
