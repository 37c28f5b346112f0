# The gateway: holds, barred connections and bounds

**Who waits for an election.** I first kept requests back in the gateway while the node had no leader. The design
holds them too, and 0.8 s and 1 s in a row would have passed the 1.5 s after which the gateway says "outcome unknown".
So only the design holds requests. The gateway delays just a redirect that is a guess.

**Barred connections.** After one `MOVED` the design refuses a connection for good. Giving it a new identity after a
silence would avoid closing it, but then a clock would decide whether a late part of a pipeline runs. Closing at once
would meet requests on their way, whose outcome the client cannot know. So it is closed after 500 ms of silence, or at
once if the node leads, since its client would only come back.

**Clients through a failover.** Six counters per client, one group, all clients at once, three runs on a busy machine.
Longest gap in seconds; the settings are those of `docs/store.md`.

| Client | Leader killed: defaults | with settings | Leader paused: defaults | with settings |
| --- | --- | --- | --- | --- |
| go-redis 9.24 | 1.0–1.5 | 0.5 | not within the run's 10 s | 1.0–1.5 |
| rueidis 1.0.80 | 0.5–0.8 | 0.5–0.9 | the same | 1.4 |
| ioredis 6.2 | 0.5–0.6 | 0.4–0.5 | the same | 1.6 |
| node-redis 6.4 (two runs with the final settings) | 5.6–5.9 | 0.5 | the same | 5.1 |

ioredis with its defaults applied one increment twice in one run, by resending it. In a rolling restart none of the
four saw an error or a gap above 30 ms, except go-redis with redirects turned off, which saw `MOVED` for 0.2 s.

**Large replies.** A request is small and its reply may be 1 MiB, so a bound on requests bounds nothing. A window per
connection, from the size of its recent replies, was not enough: twenty new connections that asked for a 1 MiB value
and did not read cost a leader its term. A bound for the node, and a send queue that grows in pieces, fixed that. One
connection that read small values and then asked for the large one 4,000 times still did it. Now each slot remembers
about its largest recent value, and a read counts for that much. The same script then kept the term in two runs of two.
A leader that has not yet seen a large value pass can still meet one such burst.

**Hints** go by UDP from a goroutine of their own. Streams would need a socket to every host, or an overlay that
must be repaired. A new leader sends one datagram to each host; every 4 s or so each compares a sum with a random other.
With 1,000 processes and a paused leader, 31 sampled nodes of other groups changed their redirect within 15 ms of each
other, 0.42 to 0.50 s after the pause, in three runs.
