# A second thread for clients

**Problem.** One pipelined group held less than half of the hand-written store's rate, with five of its eight cores
nearly idle. The leader's loop spent 47% of its time on steps, 37% on clients' sockets and the gateway, and the rest on
peers and the log. The peer has the same gateway on its one loop, but takes no step for each request.

**First, the steps.** In memory and with a warm cache, a read's two steps take 165 to 185 ns. No function has more than
12% of that. Copies of records that stall on their own stores are about 5% of a live loop, and
[were removed later](step-cost.md#results-in-place). Nothing there gives a factor.

## Options

| Option | Result |
| --- | --- |
| One thread | Closed loop 2.2–2.4 million a second |
| Always two | Not kept as the default: every request of a quiet host would cost two more wake-ups, and 600 processes have no spare cores. `INSTEP_CLIENT_THREAD=on` gives it. |
| Fork and join within each iteration, on one epoll | Not built. Peers' handlers would have run beside the steps, and each side would wait for the other's longest batch. |
| Two epolls, one nested in the other while one thread has both | Chosen. The clients' side has one owner at a time, so the gateway has no locks. |

One run each of the `single` case, on 8 cores while other work used 16 others:

| | Within 20 ms | Within 100 ms | Cores at the first |
| --- | --- | --- | --- |
| One thread | 1.51M | 1.69M | 2.3 |
| A second while busy | 2.33M | 3.09M | 3.4 |
| The peer | 3.16M | 4.27M | 2.1 |
| The peer with the same second thread | 2.85M | 4.46M | 2.6 |

`docs/figures.md` has repeated runs. The peer gains little, probably because it has little besides the gateway to overlap with.

## What it costs

- The two threads together use more CPU for each request. Steps took 254 ns a request where they had taken about 190,
  and the clients' side about twice as long as before. Both read lines that the other core wrote, and both take smaller batches.
- So a host parts only when it is busy, and joins again when it has to queue for a core. Pinned hosts never part.
- A host that may part makes one more `epoll_pwait2` in each iteration while it is joined.
- A TLS handshake is a coroutine, and Go ends the process if one moves off a locked thread. Plain goroutines for all
  handshakes would make a pinned loop wait for another thread at each step, so only hosts that may part pay for that.

## Wrong guesses

- I expected 1.6 times in a closed loop. With 512 requests on each connection there was no gain at all, since that loop is bound by
  latency. It was 2.9 million with 1,024, and 3.1 with 2,048.
- I had earlier ruled such a thread out as not worth its complexity, without building it.
- Socket buffers were dropped after any one small batch, and grown again: 5% of the clients' thread. They now go after 64 in a row.
