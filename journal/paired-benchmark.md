# An instrument that can see a gain

**Problem.** Six searches of the same code gave headline ratios from 0.54 to 2.31. The machine's speed drifts by more than any gain that we look for.

**Choice.** All systems stay up and take short slices in turn, and each round gives a ratio.

A prototype froze the waiting systems with `SIGSTOP`, and needed hooks in the product to hide the lost time from its timers. Moving their threads to the load's
cores needs no hook, and works for Valkey too. Its cost is that a checkpoint under way finishes on the load's cores, for any system alike.

| Two copies of the store | Headline | Pipelined | One group |
| --- | --- | --- | --- |
| One start, 10 rounds of 1 s, median ratio | 0.99 | 1.08 | 1.12 |
| Four starts, 12 rounds of 0.5 s each, geometric mean | not run | 0.96 (0.90–1.02) | 1.04 (0.97–1.11) |

I had assumed that the noise was all in time. In the pipelined case one copy was steadily ahead within a start (the middle half of its ratios was 1.05 to 1.14), so
starts must be averaged too. Gains of under about 6% in the pipelined cases are still not resolved.

**Yardsticks,** in the headline case: the unreplicated map did 632k a second and Valkey 568k, while the store and the peer did 348k and 346k.

**The peer** got its thread for clients on one group, and drops overwritten writes from its entries. That moved our ratios, before any speed work for 0.3.0, to 0.58 pipelined and 0.48 on one group.
