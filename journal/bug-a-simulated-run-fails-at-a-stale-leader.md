# `verify` fails a simulated run of the store at a leader's early state

**Open, and no fix was tried.** Found by CI: seed 154 of `TestStore`, with five replicas, failed flushes and power cuts. It is the only one of 1,000 seeds for each of two sizes.

**How it shows.** `LeadersHoldCommits` is false at a cut in which all nodes are in term 1, one has committed 26 entries, node 0 has one entry, and the others' commits are 0.

**Cause.** Not traced. No real moment of one term looks like that, so it is probably a cut that joins a late state with early ones, as in [another open bug](bug-a-short-copy-meets-later-checkpoints.md). A fault of the store has not been ruled out.
The seed fails with 513a21a5's rules for cuts too. It passes with that release's store, which may only draw other faults from it.

**Test.** `TestStore/5/seed_154`, which is expected to fail, with `-seeds 1000` as in CI. Any other failure, or a second one, still fails the test.
