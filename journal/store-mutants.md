# Reading the store's survivors again

**Problem.** The list of survivors was made for the store's text before batches, from short runs, and nobody had questioned its
reasons. I read each listed mutant against the new text, and then the 230 mutants of the new steps.

**Reasons that were false.** These were listed as harmless, or survived in the new steps:

| Mutant | How it goes wrong | Now killed by |
| --- | --- | --- |
| `Forget` runs when the ids fill their memory exactly | `Apply` is enabled too, so nodes forget at different entries. One refuses a ticket that another runs, and their tables differ. | `once.cfg`, whose limit is now exactly one id |
| `OnMore` runs at a node that does not lead | A former leader with an old disk takes a follower's commit index for a log that is not the same. | `LateAnswersAreIgnored` |
| The same with the test reversed | The same. | The same |
| `SendPiece` marks a follower as named by nonce 1 | A node with that nonce counts for an entry that does not name it. | `AcknowledgementsAreCounted` |
| A `SET` with an id replaces an earlier `SET` of its entry | If its ticket is too old, followers run neither. | `batch.cfg`, which now remembers one id |

I could not argue firmly that a late vote at a leader, or a message of a node to itself, is harmless. Rules now forbid both.
No check was added, and the unchanged store passed every stricter one.

**The list.** Its reasons used to say only why an answer stays right. Each now begins with the harm that remains, such as a stall or
more memory, and the group of unrelated equivalences has one reason for each argument.

**Left as it is.** `Commit` may take nonce 1 for a sure node's 0. That is unsafe in the model, but a real nonce has 61 random bits.
Harm needs that node, no majority of sure nodes, and a join entry that does not name it. I wrote no plot for it.

**A weakness of a kill.** A short turn skips a simulation's trial walks, so its walks are not the gate's. A mutant that dies there
breaks a property, but the gate's own walks may miss it. I did not measure how often.

**The run.** All mutants, the listed ones too, were spread over 90 machines of 8 cores for eight minutes. That was too short for
the largest exhaustive checks to end on most survivors. [store-model.md](../docs/store-model.md#mutants) has the counts. On one of
those machines the checks and the splits took 100 s, and 629 s of processor time.

## The counts

`instep mutate` makes 1,736 mutants of the store, and the checks kill at least 1,205. Twelve, around `RefusalWaits`, have not been tried. `designs/kv/mutants.toml` lists the other 519 in groups,
each with the harm that it can do and the reason why it cannot give a wrong answer. The reasons are a model's arguments, and are not machine-checked.

- 56 change nothing. One can stop a leader. One is unsafe only if a random 61-bit nonce is 1.
- The rest slow the store, stall it, or use more memory. Most are in batching, compaction, timers or the handover. The checks are weak there, since they have no time and no real sizes.
- At least 162 of the 519 passed every check that reaches them, to its end. The others had a short turn in each such check, and the whole of some, so the whole gate may kill a few more. `--accepted` tries them, at the cost of a full `instep check` for each.
