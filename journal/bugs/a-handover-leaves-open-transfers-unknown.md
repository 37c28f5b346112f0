# A planned handover leaves open transfers unknown

**Open.** No fix has been tried. No answer is wrong, and nothing is lost.

**Found by** an independent tester (a model) of the store under load, on a real cluster. It is most likely what [the last check of 0.6.0](../last-check-of-0.6.0.md#leads) saw during resizes and restarts.

**How it shows.** Clients send transfers between groups while `instep restart` runs, with no fault. Some get `ERR outcome unknown` after 35 to 172 ms, directly and through the proxy.
The manual says that clients see `MOVED` when a leader moves, and that this error comes after 1.5 s of silence, or after 0.6 s if the payee's group is down. A transfer whose lifetime is `0` cannot be repeated to learn its outcome.

| Three groups of three, and nine clients in each column | Direct transfers | Through the proxy | `FCALL once`, either way |
| --- | --- | --- | --- |
| Unknown outcomes in three restarts | 7, 1, 5 | 8, 4, 3 | 0 |
| In 10 s without a restart | 0 | 0 | 0 |

**Cause.** `HandOver` in Voting.tla waits until `reads`, `later` and `writes` are empty. A transfer that awaits its settle has left `writes` for `promised`, so the leader goes without answering it.
It then applies the settle as a follower, and `Effect` in Storing.tla gives `Unknown` for a node that does not serve.

The proxy could hide that for an id that lasts. But `endsWith` in its `link.go` resends after this error only on a lane that has a session, and a lane that has carried only transfers has none.

**The fix left to try.** Let `HandOver` also wait for `promised`, for part of its grace, so that a payee's group that is down does not keep the lead from moving.
Settles must then be logged while there is an heir, which `AwaitRoom` now forbids. The proxy could resend a `writesOnce` request on any lane.

**Until then,** repeat the transfer with its id.

**Test.** The scene `drain-payer` ends in `known.Issue`: 14 of its 20 clients get no outcome. `drain-in-slot` sends the same within one slot, and must pass.
