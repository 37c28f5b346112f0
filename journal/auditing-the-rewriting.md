# Checking the rewriting against the design as written

**Problem.** Eight one-line `EXCEPT` rules gave a balance of 1607 where the design says 1612, and `verify` passed it. A comparison with no fuel left
answered false, and a lookup took that for two different fields. The compiler and replay share the pass. Replay compared it with the design
only in states of at most 2,048 values, and the model checker never ran it.

All times here are from a 32-core machine with a load average of 80 to 200, so they are rough.

## Fuel

| Option | Judgement |
| --- | --- |
| Compare literals without fuel | Mends this design. Every other rule would still see work that was cut short. |
| Leave only the one assignment as written | The passes have caches of their own, so they could disagree on which one that is. |
| Running out is a panic that abandons the step | Chosen. No rule can see it, so the result is the same with any fuel that is enough. |

Only `compare`, which has three answers, may say that two values differ. The names that a rewriting opened were in a map, so the fuel that
it used could depend on Go's order; they are now a list. Of the designs in this repository, only the new case runs out. The store needs under 1,000 of the 10,000.

The test of random chains tries about nine amounts of fuel on each. With the old behaviour put back, it fails at seed 0 because the edits depend on the fuel,
and at seed 10 with a wrong value. 2,500 chains, with 8,374 rewritings, found no other mistake.

Release 0.3.0 made edits for such a step that the tool no longer makes, so its digests cannot be judged. They are a gap, and no failure.

## In the model checker

| Option | Judgement |
| --- | --- |
| Compare the successors of a second, rewritten model | Checks everything, but evaluates each step twice. Not tried. |
| Audit the steps before faults and probes are added | Closest to the compiler's input, but each later pass would have to know the audits, and a cut would carry their names in new variables. |
| Audit the finished model | Chosen. The rewriting looks through probes, and leaves alone the assignments that faults add. |

The audited form used to keep each reply and condition as written, and the node's digest checked those. A model has no digest, so the form now computes both and compares.
What it still leaves to `verify` is the dropping of unused names. The counts of states in the two configurations that were timed did not change.

| User CPU, s, three runs | Before | After |
| --- | --- | --- |
| `snapshot.cfg` | 7.7 to 10.5 | 8.6 to 10.3 |
| `full.cfg` | 14.9 to 17.2 | 14.5 to 16.6 |

At first the added assignments were audited too, which cost 0.1 to 2.3 s more in four pairs of runs.

## In replay

A value as written mostly shares all but a path with the edited one. So the comparison skips what the two share, and what it cannot skip is a count
of the work that the audit caused. Large collections that a step builds are counted too. A clock would measure better, but two checks of one recording could then differ.

| Rule | `verify` of Multi-Paxos, 5.1 million events: user CPU, s | Peak, GB |
| --- | --- | --- |
| Small states only, as before | 8.3 to 10.5 | 0.7 to 0.8 |
| Every run that copies only a path | 22.0 to 22.9 | 1.3 to 1.4 |
| A budget for each step of each node, and then bursts | 14.0 to 14.6 | 1.0 to 1.1 |

The last is chosen. Most of its extra second for each node is the budget, which is spent once. After it, a step on a million entries should be audited in about one run of 25;
no long run was timed. The store's `verify` took 4.3 to 4.5 s before and 4.4 to 4.6 s after on one recording, since its three rewritten assignments are small.
A planted mistake that loses one overwrite is named at 3,100 keys and at 100,000. Past the budget, a mistake that shows only once will mostly be missed.

**Wrong guesses.**

| Guess | Found |
| --- | --- |
| Copying a path is cheap enough to do always. | It takes 3 to 22 µs at a million entries, against 0.15 to 1.3 µs for the edit. |
| One audit in so many runs bounds the cost. | An audit shares the whole tree, so the edits after it copy their paths too. Hence the bursts. This was reasoned, and not timed. |
| A budget of 16 million items does no harm. | The test that no spelling copies its variable saw the copies. It is 4 million. |

A set that had once been gone through kept its later edits in a slice, which each copy then copied: 33 KB a step. Audits made that common, and it is now a shared list.

## What the budget passed over

One budget for a step left three holes, and the verdict showed none of them. A busy branch spent the budget of a rare one. A function that is rebuilt as it grows spent it
at about 2,900 entries, and was next compared a million runs later. And a value whose spelling is beyond the evaluator's limit was taken to agree.

| Option | Judgement |
| --- | --- |
| Decide at each statement whether to compare | The `with` that it needs has been computed by then, or its old value is gone. |
| Compare at runs 1, 2, 4, 8 and so on | Another step may be the one that makes the variable grow. |
| A debt for each rewritten statement, and a form of the step for each set of paused ones | Chosen. Names that only paused audits use are dropped from that form. |
| Credit for a paused statement at each new size, four to a doubling | Chosen too. The sizes form a geometric series, so all these audits cost about as much as six at the last size, plus 65,536 items for each size. |
| Any run that was not compared is a gap | Every long run of such a design would then be incomplete, although each digest was checked. The verdict gives the count, and only a statement that was never compared is a gap. |

In the tests, a function that grows to 100,000 entries is compared at least once in every quarter of growth, for under 8.4 million items in all. As written, it would build 5,000 million.

**Not built.** The branches inside one rewritten assignment share a budget. A variable's size is that of its largest collection within three levels of small ones, so one large value in a large table does not count as growth.
