# Interleaving replies with looks at the peers

**Problem.** Sends take 40% of a host's time at the headline, and nearly all are replies. A turn wrote all of them before it looked at its sockets, so a peer's message waited for up to a millisecond.

**What was built.** On a pinned host, small replies are a backlog. `Flush` sends to peers first, looks at the sockets after every 16 replies, and returns if a peer or the disk has something.
Clients are read when 24 replies are left, or after 10 ms. A prototype had a second epoll for peers. One is enough, since an event only marks its socket.

All figures are on over off, by [levers](levers.md), with two standard errors. *Quiet* is 8 hosts on 8 cores of an idle machine. *Crowded* is 5 hosts on a machine with a load average of 85 to 250.

| Headline, closed loop | Rate | Operations for each CPU second | Read p50 | Write p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Prototype on 0.3.0: alone; beside its fence and epochs | 1.02; 1.14 | | | | |
| Crowded, before the fence, two runs | 1.04 ±0.02, 1.08 ±0.04 | 1.00, 1.03 | 0.91, 0.89 | 0.98, 0.96 | 1.08, 1.01 |
| Quiet, with the fence, five runs | 0.968 to 0.974, ±0.012 | 0.96 | 1.05 to 1.07 | 0.91 to 0.93 | 0.99 to 1.06 |
| Quiet, with the fence and epochs: slices of 12; of 32 | 1.006; 1.001, ±0.015 | 0.98 | 1.08; 1.07 | 0.81; 0.84 | 0.88; 0.88 |

**A wrong guess.** This was expected to be the largest lever, and by itself it loses 3%. It removes waiting, and the quiet hosts were 97% busy without it. The crowded machine had waiting to remove, and misled.
It stays for the p99 that it gives with epochs, since the headline is a rate within 20 ms. That rate was not measured with it and without it.

| Also tried | Result |
| --- | --- |
| Slices of 20 in place of 8 | 1.012 to 1.018 in three quiet runs, each ±0.012. So they are 16. |
| Reading clients 32 replies earlier; 16 later | 0.984 to 0.995, with a p99 of 1.05; 0.99 to 1.01 |
| Every reply in the backlog, crowded | Pipelined: 0.98 ±0.03, with a p99 of 1.12. With 4 KiB values: 1.00 and 1.08. So a connection with 1 KiB to send joins none. That rule's own gain was not measured. |
| Reno in place of BBR, which is 1.1% of the profile | 0.990 to 1.003. Not kept. |
| A lone client, crowded | Read p50 0.94 ±0.03, write p50 0.97 ±0.07 |

## Asking only ready ports

Each turn asked all 150 ports of a host for requests. A front end now keeps a flag in an array of the host's. That gains 1.013, 1.005 and 1.015 in three quiet runs, each ±0.012. The prototype gained 1.03 ±0.04.

## Prefetching short batches

A table's line of expected keys starts its later loads only as more keys join, so a node's few reads of one turn miss the cache one by one. Commit `970b81d` starts those loads at the first lookup, a level at a time.
`page.find` fell from 1.5% of the profile to 0.7%, and the rate was 1.000, 0.998 and 0.996, each ±0.012. It needed two special cases to leave pipelines alone, so it was taken out.

The prototype prefetched the keys of all nodes at once, and lost 4% ±3 without that. It took each key's digest from the gateway, and guessed the node's table. That was not built: finding and prefetching keys now take 1.5% in all.
