# Moving leaders off busy hosts

**Problem.** With Zipf keys the busiest of eight hosts took 17% of the requests, where an equal share is 12.5%. In an open loop it
fell behind while the others had time, so the rate held was 373–470k against a closed loop of 786k.

## Options

| Option | Why not |
| --- | --- |
| Followers answer reads | Stock clients send to the leader unless told otherwise, and a read would still need the leader's round. |
| More groups than 120 | The target fixes them, and the hottest key is 5% of the load whatever their number. |
| A coordinator that places leaders | Nothing may have a master. |
| Hosts tell their peers their request rates, and a busy one sheds groups | Chosen. |

The runtime knows no Raft, so it only sends an order through the design's port for orders. The handover is the one that draining
already used. The design gained two flags, so that a leader placed by order does not give the lead back to the preferred node,
and its random walks must reach such a leader.

## Numbers

Headline case, the highest rate within 20 ms, single runs on a machine with other work:

| | instep | The peer |
| --- | --- | --- |
| Leaders stay | 373–470k | 367k |
| Leaders move | 530k | 454k |

The peer has the same rule, so the gain in the ratio is smaller than the gain in the rate. With leaders spread by load, one host for
each core did better than leaving a core spare, and became the default.

## What it costs

- A move holds its group's requests for about one round trip and a flush, and each client is redirected once.
- `redis-benchmark` ends at the first `MOVED`. That had been the reason not to build this. Its keys are even, so a move now needs a hot group too.
- An idle or even cluster sends no reports.

**Placement.** A group's nodes were at offsets 0 to 4 from its first, so a host led towards four peers and followed four others.
At offsets 0, ±1 and ±2 they are the same four, and each iteration sends half as many packets.
