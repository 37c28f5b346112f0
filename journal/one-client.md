# What one client can do to the others

**The problem.** Three kinds of client were known to stall a host for 10 to 30 s. We wrote some twenty more, and most did harm. Plain pipelined `GET`s from 200
connections kept a lone `INCR` waiting for over 35 s, and `PING`s caused an election. Our first guess, that a new connection is taken for a large reader, was a small part. There were four causes.

1. A look at the sockets read up to 256 KiB from every ready connection, so one turn of the loop could take seconds.
2. A node could have 32 MiB of work, counted in bytes alone. Connections past that were resumed all at once, so a late one never had room.
3. A reply of 15 MiB grew by quarters in two buffers. That touches five times its size in fresh memory, and took up to 300 ms.
4. A pattern cost its length for each byte of a key.

## What was built

**Bounded looks.** A connection with over 4 KiB in hand waits in a queue, of which a look serves 1 to 4 ms. While that is in use, a look asks the kernel how much a connection has before it
reads. A first version read 4 KiB to find out. That took 30 µs for each, and 5,000 half-sent values still cost a small request 250 ms; asking made it 65.
A connection also yields after 32 KiB of the gateway's own replies. With 256 KiB, `COMMAND` from 200 clients still caused an election.

**One line for each node,** in place of a line for writers and a list for readers. Work is bytes, 128 for each key, the size of values lately seen in the slot, and a fixed sum for a scan.
From one window on, connections take turns in the order of fair queueing. The line's clock first jumped to the last turn's due time. A test showed that 200 equal
clients then all go before a modest one that comes later, so the clock now moves by a turn's share. A connection with under 1 KiB goes by, and what goes by earns the line as much, so neither starves.

**The window** is a real trade-off. One group under 16 pipelines of 4,096 did 2.06 million operations a second before, and 1.47, 1.89 and 2.12 with windows of 4, 8 and 32 MiB (medians of one paired run).
So it is 12 MiB until a light client or a costly request shows up, and then 4 MiB for 5 s. The first rule for "light" also matched the short tail of a deep pipeline, and gained nothing.
The case now runs at 1.05 (0.99 to 1.12) of its old rate. The price: deep pipelines lose about a fifth at saturation while a light client is about, and that client's first request can meet the wide window.
The `pipelined` case was too noisy to resolve 5%: 3.98 against 4.29 million before in one paired run, and 4.09 against 3.99 in the next, where looks of 4 to 8 ms gave 4.16.

**Large replies** are rendered once into room that fits, and a node's buffer for long strings doubles. That took the median wait beside 50 readers of 15 MiB from 60 to 12 ms, and gave them 4.6 times the bytes.

**Patterns** are matched run by run, in one pass. Only a run with wildcards between two stars costs more, a step for each 64 items, and the scan is charged for that, so a node has one such at a time.

**Half-sent requests** count from 8 KiB. Near their bound, a sender that has stalled for 50 ms is dropped, where before everybody's large requests were refused for a second.

**Descriptors.** Each doubling of the kernel's table stopped `accept` for 20 to 130 ms, so a host grows it once at its start.

**The JSON port** has the bounded looks, but no line: a design may park requests for good, so what it owes is not work. It lets a connection have only 64 requests once 4 MiB are owed, and answers 256 bad lines a tick.

**A restore that does not fit** resent its batches every 50 ms, and a node records what it refuses: 3.5 GB for a file of 300 MB, against 1.2 GB now that it probes with its claim. It had also moved on to a follower
after each `OOM`, hence the redirect in its error. Hosts peaked at 222 MiB of 256 before and after; a reported 321 did not recur.

## Figures

The longest wait of a client that sends `INCR` and `GET` in turn, on an old and on new connections, in ms. One run of 3 to 4 s each, with one group of five and the offenders on 12 cores. Calm was 6 to 23. An asterisk marks an election.

| Beside | Before | After | Median after |
| --- | --- | --- | --- |
| 2,000 clients that do not read replies of 15 MiB | 9,250* | 95 | 8 |
| 500 of those, after 200 small replies each | 9,160 | 122 | 8 |
| 2,000 that do not read replies of 1 MiB | 890* | 54 | 2 |
| 50 that do read replies of 15 MiB | 630* | 87 | 16 |
| A pattern of 4,002 bytes, and one with 2,000 wildcards | 1,130*, 850* | 16, 23 | 4, 8 |
| 200 clients that scan 300,000 keys | 3,090* | 26 | 8 |
| 5,000 values of 1 MiB, half sent and nearly whole | 1,980*, 2,220* | 78, 111 | 7, 9 |
| 200 writers of 1 MiB | 420 | 75 | 26 |
| 200 floods of `MSET`, of `MGET` | 490, over 35,000 | 29, 21 | 14, 3 |
| 200 floods of `GET`, of `DBSIZE`, of `INCR` | over 35,000, 4,720*, 180 | 53, 38, 72 | 10, 13, 27 |
| 200 floods of `PING`, of `COMMAND` | 2,940*, 850* | 17, 15 | 6, 1 |
| 15,000 idle connections | 43 | 14 | 3 |
| The half-sent values, at a follower | 19 | 33 | 2 |
| JSON: half lines, a flood, bad lines | 930, 220, 1,030 | 63, 63, 21 | 3, 22, 5 |

The JSON flood's last figures are from a busy machine. The ratchet's instructions moved by 0.2% at most.

## What is left

A request is never divided, so one reply of 15 MiB holds the loop for 15 to 57 ms, the more while the heap is growing. And the gateway learns that values are large only from those that pass through it, so a
burst of reads of values that a new leader has not seen is admitted as small. Charging every new connection for large replies would stop that, and would make the innocent one wait with them.
