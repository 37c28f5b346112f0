# Lifting the bar after a redirect

## The problem

After `MOVED`, nothing behind it for that group may run. At a host's address, 0.3.0 lifted that bar when the group had had no command for 0.5 s. A pipeline of `SET a 1`,
10 MB for another group and `SET a 2` got `MOVED` and then `OK`, in 3 runs of 3. No timer can be right: a late part of a pipeline and a new command are the same bytes.

It is no corner. A client keeps its connection to a host, so each lead that leaves and returns meets a barred lane.

## Options

| Option | Why not |
| --- | --- |
| Send the client to the node's address, for good | Its next map names the host again, so each command costs a redirect. node-redis ignores the address and asks for the map, so its commands fail after 16 rounds, as seen with version 4. |
| Give that connection a map of nodes | Built, and removed. node-redis asks for the map on a new connection. |
| Close the connection at the redirect | A client with many callers always has requests under way, and they fail or are resent. node-redis 4 did not recover from a close: 101,090 errors in one run. |
| Lift the bar when the client asks for the map | Clients ask on other connections, and on timers. |
| **`ASK`, and lift the bar on `ASKING`** | Chosen for libraries. It is the one reply that a client acknowledges. |

A client that has not named a library may not know `ASK`, and is closed, as is one that does not heed it. Timers choose only when, and a close cannot reorder.

go-redis resends a pipeline with `ASKING` before each command. If the lead leaves and returns again inside that, a later `ASKING` is older than the new bar.
Such a bar is final, and ends with the connection.

I assumed that `ASKING` always comes right before its command. node-redis 4 waits for its reply, and other callers' commands come between. Letting any `ASKING` lift every bar
would be wrong for go-redis, whose resent pipelines mix commands with and without it. So that library is told by its name and version.
The version was at first guessed to be 4, but 4.7.1 sends `1.6.0`, that of `@redis/client`. With 24 callers over six groups and a lead that kept moving, the client
was closed and never recovered in 8 runs of 8 that did not recognise it. Recognised, it had no error in 3 runs of about 45,000 requests.

At first any `ASKING` lifted a bar, so `SET a 1`, `ASKING`, `SET a 2` could get `MOVED` and then `OK`. Now it counts only from a library, and only if the node has given an `ASK` since the bar.
Requiring that `ASK` on the same connection was not built: pools resend on any, and go-redis has four tries.

## Redirects that spoil a map

Such a client was at first sent to the node's address, and a library that was closed got `MOVED` to the address that it was at. redis-py edits its map by `MOVED`.
A node that it adds is scanned beside its home, and an address that names itself becomes a replica, which is not scanned.
With a lead leaving and returning about every second, redis-py 4.3.4 at a host's address counted 300 keys as 346 or 239 in 496 of 748 tries.

Now a library gets `ASK` in both cases, also at a node's address. Another client is sent by way of another host, which costs it 0.1 s, a new connection and one more redirect for each return of a lead.
All 680 counts of 4.3.4 were then right, and all 847 of 5.2.1.

A client that names no library still got `MOVED` from a node to itself when that node won an election. Six clients of redis-py 4.6.0 scanned 300 keys through 110 s of kills and pauses,
and 62 of 8,364 scans missed a group. Such a client now goes by way of another node too, and not the former leader if there is a choice. Then 0 of 9,021 did. `ASK` for all would be simpler,
but a client written by hand may know only `MOVED`. So it is given only where there is no other way: in a group of one, and to a client that never falls silent. That last case was not seen to miss a key.

Two more wrong answers needed [other means](patched-maps.md).

An `ASKING` may also answer an `ASK` that another connection got. 34,056 pipelines of go-redis, with a host paused every 2.6 s, showed no reordering.

## Figures

Six groups on three hosts of one loaded machine, 25 s, with a lead leaving and returning about every 1.4 s. Each client had 24 callers of `INCR`, or 4 for redis-py, and about 100,000 requests.

| Client | Errors in 0.3.0 | Errors now |
| --- | --- | --- |
| go-redis 9, with and without `SETINFO`; ioredis 6.2; node-redis 4.7, 5.12 and 6.4; redis-py 7.4 | 0 | 0 |
| go-redis with `MaxRedirects: -1`, which sees every redirect | 1,036 | 2,183 and 2,605. With a grace of 0.5 s in place of 0.1 s, it was 7,921. |

No counter skipped or repeated. The path of a request gains one flag, which is read and cleared.
