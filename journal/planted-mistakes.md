# Keeping the planted mistakes

**Problem.** Ten mistakes had been planted in the store's model by hand and thrown away. The simulator's test and the
test of splits each had a list of their own. A late append, a late snapshot, a candidate that asks again and a vote from
before a restart had never been shown to fail anything.

**One table.** `internal/selftest/storeplant` has nineteen. An edit must match exactly once, so a change to the design cannot turn one into a no-op.

**Four new plots.** Links keep their order, so a late append is not a reordered message. It needs a follower that refuses
twice, and a leader that hears the second refusal after it has mended the gap and sent more. A vote from before a restart
needs two pre-votes, because no message is delivered twice. The plots were worked out on paper from such arguments, and each
caught its mistake at the first try. `late.cfg` has 732,145 states. No mistake turned out to be harmless.

**One new invariant.** `CommittedEntriesAreKept` fails as soon as a majority lacks a committed entry. Without it the
plots about late messages would each need a further election to show the loss.

**Search, not saved steps.** Saved counterexamples were tried first. They replayed in about 0.2 s each, but came to 1.1 MB of
generated JSON, and show only that the steps are bad, not that a shipped configuration still reaches them. Searching takes
0.2 to 3.6 s for each mistake on 2 cores, and 32 s for all, so the files were dropped.

**The simulator** caught six of the nineteen in 400 seeds each, all through the clients' history: a read without a round
(seed 4), `trusting` (12), an early acknowledgement (22), missing request ids (23), a read before the first commit (24),
and a leader that counts its unflushed entry (42). The other thirteen rest on the model checker alone.

**Invariants for `verify` are not a default.** The limit was 10% of its time. On a recording of 9.5 million events from
20 nodes, with 8 cores of a busy machine, in three alternating pairs:

| | Wall time, s | User time, s |
| --- | --- | --- |
| No invariant | 2.99, 2.84, 3.13 | 9.09, 8.98, 9.17 |
| `OneLeaderPerTerm` and `LastCommitsAgree`, at 940 cuts | 4.22, 3.50, 3.76 | 9.82, 9.51, 9.40 |

**The real design** broke no invariant, old or new, in any configuration. Nor did it in 9,649 further walks with three nodes
and 6,058 with five (seed 77, each stopped after 130 s).
