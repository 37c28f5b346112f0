# The model checker remembers steps

**Problem.** The checker had to be 5 times as fast as TLC with the same 8 workers, and 20 times if possible. TLC
does the corpus's three large cases at 90,000 to 160,000 distinct states a second, so the goal left 2.5 to 4.5
microseconds of one core per state, for all its successors and invariants.

**Options.** Only the second was built.

| Option | Why or why not |
| --- | --- |
| Run the evaluator on each state, and store encoded states | A state of the Raft case has a dozen process instances to try. I did not expect closures to do that, and hash the results, in the budget. |
| Number each variable's values, and remember each step by the slots that it read | Chosen. A step reads few slots, so the same reads come up in very many states. |
| Generate Go for the checker | It would need a Go compiler on each check, and the evaluator would stop being what TLC's answers test. |

**Chosen.** A variable that starts as a small function has a slot for each key. The evaluator reports what it
touches, so no static analysis has to be right. An assigned slot counts as read; that costs some hits on blind
writes, and in return a step's effect on the fingerprint is a constant that is stored with it. A successor that
was seen before then costs one addition and one probe. Symmetry fits the same sums, one for each permutation.

**Numbers** (first run, 8 workers on a shared 32-core Xeon virtual machine): Boulanger 2.97 s and 297 MB, pbkvs
0.59 s and 101 MB, raftkvs 0.74 s and 103 MB. The corpus gives TLC 50.0, 20.2 and 33.2 s and over 3 GB, on another machine.

Side by side later, 8 workers each, with a load average of 55 to 75 on the machine (wall time, user time, peak memory):

| Case | TLC, one run | instep, the worst of three |
| --- | --- | --- |
| pbkvs | 97.4 s, 139 s, 3.4 GB | 1.73 s, 2.0 s, 107 MB |
| raftkvs | 88.7 s, 219 s, 3.5 GB | 1.87 s, 3.2 s, 117 MB |
| Boulanger | 121.8 s, 210 s, 3.7 GB | 4.80 s, 9.8 s, 306 MB |

**What failed.** The first memo was a plain decision tree with a hash probe for each slot read. The store's steps
read dozens of slots, and 41% of the time went to cache misses in that table: 320,000 states a second on 3 cores.
With inner nodes only where two evaluations differ, and the rest compared in one sweep at the leaf, it did 590,000.

**A mistake.** A formula is not evaluated again after a step that changes none of its variables. I applied that to
action constraints too, where it is wrong (`x' > x`). The corpus did not notice; I found it by rereading, and
`testdata/cases/constraints.txtar` now holds it.

**Not remembered.** Hand-written actions, formulas with primes, and `ENABLED` go to the evaluator each time,
because `UNCHANGED` reads everything.
