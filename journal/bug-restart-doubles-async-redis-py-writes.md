# A rolling restart doubled increments of redis-py's asyncio client

Found by an independent tester (a model) of the clients. One restart applied 2,000 to 9,000 increments twice.

**Cause.** At every fifth `MOVED`, and at `CLUSTERDOWN`, that client closes all its connections and resends what was under way. It never resets that count otherwise, so no `MOVED` is safe.

**Fix.** It gets neither (gateway/redis/libraries.go). A broken connection makes it reload its map without harm to other tasks, but a pipeline that breaks is resent whole.
So a command gets `ASK` for the address that it is at, and the `ASKING` that follows, always alone, is answered by a close.

The ordinary client has the same name, and would show that close as an error if its retries are off. It waits for the reply to its name before it sends its version, and the asyncio client does not.
So that reply is kept back for 20 ms. An asyncio client that stalls for longer between those two writes has that connection treated as before.

**Tests.** libraries_test.go, and `TestAClientThatKeepsOldRolesNeverSeesAMastersAddressAsAReplicas`.

**Figures.** Version 7.4 with 60 tasks, two restarts. Before: 7,318 doubled and 221 errors in 144,000 calls. After, in twelve runs of four layouts with single commands, pipelines, sums and scans: none of either in 2.3 million.

**Tried.**

- Closing at every `ASKING` failed a client's first command, which goes to any master on each try. Such a command is now asked on to its leader, where `ASKING` gets `OK`.
- The client keeps an address's old role across maps, which `MOVED` used to correct. Sums then failed for good. It now gets [replicas' ports as text](patched-maps.md), and its maps 100 ms late, so that its `ASK` finds the old master.
- Passing requests on to the leader was not built. The host that does so is the one that stops, so the client must still be made to leave it, and only a close does that safely.

**Cost.** 20 ms for each connection of the ordinary client, and 100 ms for each map of the asyncio one. With its retries off, that gets a connection error in a handover, for a command that did not run.
Its client for one server gets an `ASK` that does not name the leader.

## Before version 7.2

**Cause.** A broken connection also makes it close all the others. So every way to a new map repeats what is under way, at any host. Given the treatment above, 5.2.1 and 6.4.0 doubled 59 to 178 increments in two restarts, against 65 before.

**Fix.** Nothing is under way when it does so (gateway/redis/lull.go). Each host that hears of a new leader runs none of that client's commands for 400 ms, and closes its connections after 150 ms.
Idle ones are closed too, or a client that sends in bursts would later find one dead host while its writes run at the others. It gets nodes' addresses, so that no answer waits behind another group's redirect.

**Tests.** lull_test.go. `TestAnOldAsyncioClientRepeatsNoWriteWhenALeadMoves` failed without the fix.

**Figures.** Increments applied twice in two or three restarts of 12 groups on three hosts, one run each, at a load average of 60 to 150. After the fix, no call failed.

| Client, with its defaults | Calls | Before | After |
| --- | --- | --- | --- |
| 5.2.1 and 6.4.0, 60 tasks | 50,000 each | 208 and 211 | 0 and 0 |
| The same, all calling at once every 0.7 s | 1,800 each | 67 and 112 | 0 and 0 |
| 20 tasks with pipelines of five | 45,000 each | 391 and 374 | 0 and 0 |
| 4.6.0, 60 tasks | 40,000 | 327 | 104 |

**Cost.** That client waits 400 ms whenever any group's lead moves, and up to 3 s while leads keep moving. Its slowest call took 0.4 to 1.4 s. It uses one retry each time, so with retries off it gets a connection error for a command that did not run.
So does its client for one server.

**Left.** This rests on time, and no rule could do without: a host cannot know which connections to other hosts are one client's.

- A write that takes over 150 ms at that moment is repeated, and so may be any if one host hears of the move late. `TestAnOldAsyncioClientRepeatsNoSlowWriteWhenALeadMoves` is expected to fail.
- Version 4 gives no name, and sends the same bytes as `redis-cli`, which does not survive a close. `TestANamelessAsyncioClientRepeatsNoWriteWhenALeadMoves` is expected to fail.
