# Resolving a gain of 2%

**Problem.** The [paired mode](paired-benchmark.md) resolves 6 to 10%, and prototypes showed that no one optimisation gains more than that. They multiply, so dropping each that could not be seen
had led to the wrong conclusion that the peer was out of reach. Most of the paired mode's noise is between two starts, which place memory and leaders differently.

**Choice.** Keep one cluster and one load, and switch the optimisations inside it through a mapped file. Reading a lever is a load from a line that changes ten times a second.

| Option | Judgement |
| --- | --- |
| Each lever against none, in turn | The time grows with the number of levers. The prototypes got 7% from it. |
| Draw all for each slice, and regress the differences of neighbours | The prototypes' way, good to about 2%. Neighbouring differences share a slice, so their errors need a correction. |
| Draw all, then take the opposite of that draw | Chosen. Pairs are independent, each tells of every lever, and the joint effect of any two levers cancels. |
| Count operations in the servers | It needs more hooks in the product, and gives no latencies. The load divides its series at the same instants instead. |

The regression uses Huber's loss, since one stall would otherwise outweigh a hundred slices. That also hides a lever's effect on rare stalls, so the pooled p99 stands beside it.
On made-up slices with drift and stalls, a test requires two standard errors to cover the truth 92 to 98.5 times in 100.

To try it, one lever added an empty loop to each read from a client, and another did nothing. The machine had 32 cores and a load average of 90 to 200.

| On over off, ±2 standard errors | Rate | Operations for each CPU second |
| --- | --- | --- |
| The headline on 3 cores for 40 s: 1,000 iterations | 0.977 ±0.014 | 0.971 ±0.021 |
| The lever that does nothing | 1.000 ±0.015 | 1.007 ±0.022 |
| Five servers and two loads as separate programs for 20 s: 10,000 iterations | 0.962 ±0.020 | 0.925 ±0.027 |
| The lever that does nothing | 1.012 ±0.021 | 0.985 ±0.029 |

**Cost.** Both ways must be correct at every instant, so a layout of data or a change of design cannot be a lever. A cost that comes after its slice is charged to neither state.

## Two peers, on the same cores

The peer shares the gateway, sockets and table, so a gain there moved the yardstick too, and showed as no gain. The *fixed* peer is built from release 0.3.0, whose source is checked by a hash.
The *live* peer shows what compiling still costs.

The peer used to leave a core spare without pipelining, and the store did not. In the prototypes' runs a spare core cost either about a tenth in a closed loop, and gained an eighth or more within 20 ms.
So both now run both ways, and each figure takes the better. Choosing by the same slices that are reported flatters each side a little.

Two more inequalities were mended:

- The process that keeps the copies of logs ran on the load's cores with the checker. It is the store's work, so it now runs and counts with the servers.
- Each of the store's hosts has a session of its own, and the peer's hosts shared the benchmark's. The kernel shares busy cores out by session.
  With other work on the machine, the peers' read p50 was 10 and 18 ms beside the store's 0.9. With sessions of their own, at another load, it was 5.1 and 6.6 beside 4.3.

## Packets and bytes

A device's counters include the systems that wait for their turn, and all other work. So the benchmark reads the kernel's counters of the servers' own TCP sockets. That leaves out headers, and the datagrams of hints.
In a network namespace of its own, the device carried 2.33 packets and 606 bytes for each operation, and the sockets gave 1.21 and 375. The clients' requests and the headers account for about 1 and 210 of the rest.

A socket's counters go when it closes. On a crowded machine some readings came after the load had ended, and gave an impossible 0.3 packets for an operation without pipelining. Such readings are now dropped.

## Separate machines

Slices by the wall clock would need clocks that agree, and a guess at how long starting and filling take. So the machines meet after each step, at one of them, and only figures travel.
Each takes the schedule from its own command line. The cluster folders are made beforehand by `instep plan` itself, so the store is measured with the defaults that users get.
