# Client I/O: epoll, and how to wait

**Problem.** Without pipelining each operation costs the kernel one receive and one send. In a profile of a map
behind the gateway, with no replication, 86% of the time was the kernel's: 63% in `sendto` (which on loopback also
runs the receiver's half of TCP and wakes it), 12% in `recvfrom`, 7% in epoll.

**Ways of making the calls.** One server core, 250 connections with one request each, 3 s runs of `instep load` on
four other cores of a shared 32-core Xeon virtual machine. The experiment is commit 8db4f53 (`internal/engine/network/netio/mapserver`,
variable `NETIO`).

| Way | Thousand ops/s, each run |
| --- | --- |
| Edge-triggered epoll, raw `recvfrom` and `sendto` (kept) | 173, 210, 213, 216, 216, 218 |
| The same with `read` and `write` through the scheduler | 198, 207, 208 |
| epoll, with one io_uring call for all receives and one for all sends | 200, 207, 218, 217, 219, 222 |
| io_uring with multishot receives and a buffer ring, no epoll | 171, 173, 176, 174, 178, 179 |
| Reno in place of the machine's BBR (not in that commit) | 209, 216, 220, 221, against 205, 216, 216, 221 |

I expected batches to gain a tenth or more. They save only the entry to the kernel, which is cheap on this machine; one
with costlier mitigations may differ. A gain within the noise does not pay for a second path, which many containers
forbid. What does matter is batch size: the same server cost 15 µs an operation at 30,000 a second and 4.6 µs when full.

**Waiting.** 600 idle processes used 8.5 cores. 81% of that was the Go runtime's monitor thread: each time it takes the
scheduler slot from a thread in a system call, it goes back to polling every 20 µs. Cores used by 50 processes, one run each:

| Wait | Idle | 31,600 ops/s |
| --- | --- | --- |
| Ordinary system call | 0.82 | 6.1 |
| Raw call, keeping the slot | 0.35 | 3.7 |
| Giving the slot up first (`entersyscallblock`) | 0.22 | 6.1 |
| Parking in Go's own poller | 0.37 | 5.1, and twice the p99 |
| Giving it up when quiet, keeping it when busy (kept) | 0.21 | 3.1, in a later build |

600 idle processes then used 2.0 cores, and 1,000 used 3.6. Making the log's `pwrite` raw as well changed nothing.

**TLS** wraps the same interface. The library's handshake blocks, so it runs as a coroutine on the loop's thread.
Processor time of a leader per `SET` of 100 bytes under `redis-benchmark`, in µs, three runs on a very busy machine:

| Encrypted | 200 connections, no pipelining | 32 connections, 64 deep |
| --- | --- | --- |
| Nothing | 11.2–11.6 | 2.2–2.4 |
| Peers | 10.7–11.6 | 2.8 |
| Clients and peers | 11.8–14.5 | 2.6–3.2 |
