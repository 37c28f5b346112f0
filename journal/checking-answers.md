# Checking answers from outside

## Millions of answers a second

The load must notice stale and lost writes at rates that no search for a linearization can follow. A version number
for each key does not work: writes to one key travel on different connections, so the store may order them either way,
and a hot key always has some in flight.

So a value carries the time at which it was sent, and each key has one floor. An acknowledged write raises the floor to
the time before which all requests to its group had been answered when it was sent. That is sound with any number of
threads, needs eight bytes a key, and compares no clocks between machines. It is blind to staleness within about one write's
latency. In the tests it catches a store that drops writes, and one that reads one write behind.

Each node has its own address, so connections are dealt to groups by load and then cut into runs for threads. The
first cut fell anywhere, and could leave a thread one connection of a group: a queue with a single server, whose
waits would be counted against the store. That was seen by reading, not measured. Cuts now avoid slivers.

## Exact histories

Porcupine's search can double with each write of unknown outcome, and a fault makes several. So the recording clients
retire a hash tag early, and read every tag back at the end. The first rule was 400 attempts or ten open writes, with
the history split by hash slot. A 15-minute run with 12 groups was then still being judged after five minutes and 19 GB, and was
killed without a verdict. Two causes were found by reading: a tag could run its whole life with nine writes open, and tags that fell in one slot
multiplied each other's searches. Histories are now split by tag, states are hashed, and a tag's life is spent twice as fast for each open write past three.
An 8-minute run of the same shape, with 726,000 attempts of which 21,000 were of unknown outcome, was then judged in a few seconds.
Porcupine orders by time only, and a pipeline's commands share their times, so each passes a token to the next through
the model's state. All attempts under one request id are folded into one operation.

## Cutting links

Packet filters and network namespaces need root, and the fault command is for users. The hosts are instead restarted
with a route to each peer through the command's own process, which holds bytes back in one direction or both. Under
a real one-way loss, missing acknowledgements soon stop TCP's other direction too. Here a leader can go on being heard
while it hears nothing, which is the harder case.

## Clients that are too patient

To test the fault command, the store was built to answer reads without a majority round. A minute of cuts and pauses
passed. The likely reason: every client soon had a write stuck on the old leader and waited 1.5 s for it, so nobody
wrote to the new leader, or read from the old one, in the moment when both were serving. Now a quarter of the clients
only read and a quarter give up after 100 ms. The same minute then failed, with a slot that no order explains. The
load's looser check saw nothing either time.

## What `load` calls stale

A value names its key, its writer and the time at which it was sent, and the rest of it depends on those. A read is
wrong if its value is damaged, is another key's, is missing after an acknowledged write, or is stale. At the end
every written key is read back.

Stale means that the value's write was answered, a later write to the key was then sent and acknowledged, and the
read was sent after that. The generator keeps one time for each key, so it sees this only if the second write was sent
after every request to that group up to the first had been answered. That is about one write's latency, plus a millisecond.
`instep chaos` and `instep judge` check exactly.
