# After damage to a log, `verify` can fail a right run

**Found by** CI, in one of 1,000 seeds with five replicas.

**How it showed.** Seed 430 had flipped bits, hangs and skewed clocks. At the `start` of node 6, its `commit` was 243, and that of the four others 241, so `LeadersHoldCommits` was false. The clients' history was linearizable.

**Cause.** A block stores only how far the clock has moved since the block before. Recovery stepped over a damaged block, kept node 6's later events, and lost that block's step of the clock. The checkpoint that it then wrote had a state from later than its clock. The time of day would have put the next event right, but a fast clock had taken all logs two seconds ahead of that. So `verify` joined the node with states of its peers from before what it had read. The store was right. Release 0.5.0 has the same code.

**Fix.** Recovery takes the clock from the receipt when it passes the receipt's block. That block may lie before the hole, and 0.5.0 has already written such logs. So `verify` also takes a checkpoint that follows damage for one of unknown age, until the node has read a message from another. An invariant that is false meanwhile is a gap.

**What failed.** The first guess was that the cut had joined a checkpoint with states that were known to be older. They were not: the clocks were wrong. The seed is no lasting test, since any change to the runtime's source changes the bytes that its faults hit. With only the change to `verify` it played the same 32 faults, and gave gaps. A test with one node to a host showed nothing, since recovery then stops at the damage. One without skew showed nothing either.

**Left.** With no receipt after the hole, a node could hear first from a peer that a partition has kept from the fastest clock. No run has shown that.

**Tests.** `TestTheClockDoesNotGoBackAtAHole` and `TestACheckpointAfterDamageBlamesNoRightRun`. Each fails without its half of the fix.

**Cost.** None in a calm run.
