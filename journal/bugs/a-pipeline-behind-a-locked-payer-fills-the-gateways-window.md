# A pipeline behind a locked payer fills the gateway's window

**Found by** an independent tester (a model) of the core. It is open. `TestAConnectionThatIsPutAsideHoldsUpNoOther` is expected to fail.

- **Promise.** T19: "A group that is down holds up the payers of its transfers and no other key". T15 adds only the requests behind on the *same* connection.
- **Do.** No proxy. Ann pays a paused group. One client repeats a pipeline of `GET ann` and 60 `SET`s of 100 KB. Another client sets 2 KB under a key of another slot of Ann's group.
- **Expected.** Milliseconds, as when that `GET` names a free key (The control: 2 to 129 ms).
- **Got.** Each of 10 `SET`s waits about 0.9 s, until the `GET` has its `TRYAGAIN`.
- **Cause.** gateway/redis/line.go, `load` and `busy`: requests that the node has put aside (`deferred` in Locking.tla, and by reading also `promised`) count as its work. At 4 MiB, every connection that is not light (over 1 KiB) waits in line, though the node is idle.
- **A fix that is yet to be tried.** Bound one connection's share of the window, and do not count requests that wait while later ones have been answered.
- **How often.** 2 of 2 runs. The control was right.
