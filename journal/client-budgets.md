# Descriptors and buffers for clients

**Descriptors.** Each port had a fixed bound on connections that took no notice of the process's limit, and the admin endpoint had none.
Idle connections took every descriptor, and the host stopped at its next segment.

Refusing at `accept`, as Redis does, lets silent connections keep real clients out, and cannot say why through TLS. Closing the
longest idle client cuts pooled connections, and a request that is just being sent then has an unknown outcome. So a connection is a
newcomer until it has logged in and asked something. Only newcomers are evicted, an eighth of the seats is always theirs, and the refusal is the reply to a request.

Counting was not enough. A closed connection keeps its descriptor until the loop's next flush, and one poll accepted up to 256 for each
listener. The poller now stops accepting once four closed connections wait. The limit is read at each accept, so `prlimit` takes effect.

**Buffers.** Past 1 GiB of unread replies, a host refused everybody's large requests and dropped everybody's large replies, for as long as
the stalled clients stayed. With 100 clients that each ask for 300 replies of 15 MiB and read none, the leader grew to 2.3 GB.

Reserving room for each expected reply would never close an innocent connection. But a new request would queue behind the stalled ones, and by
my estimate wait 12 s. So the host answers, and closes the connection with the largest product of bytes held and time stalled. In the same scene
the leader's resident size was 236, 368, 461 and 348 MB with 1, 10, 40 and 100 such clients, and another client had no error.

That was not yet free for the others: a steady client saw nine gaps of 0.25 to 0.9 s, and four in a second run. The node's bound on expected
replies paused all its connections, also those that ask for a few bytes. Those now pass, and the next run had no gap once the stalled clients had begun. All runs were on a busy machine.

The price: the host sees progress only when the kernel takes more bytes. A client that reads a large backlog very slowly can look stalled for 20 s.
