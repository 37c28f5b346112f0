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
the largest exhaustive checks to end on most survivors. The counts follow. On one of
those machines the checks and the splits took 100 s, and 629 s of processor time.

## The counts at that time

`instep mutate` makes 1,736 mutants of the store, and the checks kill at least 1,205. Twelve, around `RefusalWaits`, have not been tried. `designs/kv/mutants.toml` lists the other 519 in groups,
each with the harm that it can do and the reason why it cannot give a wrong answer. The reasons are a model's arguments, and are not machine-checked.

- 56 change nothing. One can stop a leader. One is unsafe only if a random 61-bit nonce is 1.
- The rest slow the store, stall it, or use more memory. Most are in batching, compaction, timers or the handover. The checks are weak there, since they have no time and no real sizes.
- At least 162 of the 519 passed every check that reaches them, to its end. The others had a short turn in each such check, and the whole of some, so the whole gate may kill a few more. `--accepted` tries them, at the cost of a full `instep check` for each.

## After failover, levels, scans and backups

**Problem.** The design had grown to 2,313 mutants. The list had nine stale names, lacked the new steps, and had entries that were argued and never run.
A first `--quick` on a loaded machine was too slow. So I gave each unlisted mutant short runs of the checks for its subject, read what lived, and ran `--quick` after that.

**A reason that had become false.** `Weight` was only an estimate, until `Take` began to seal an entry only if `gatheredBytes > 0`. With a wrong sign and a key
or value of about 100 bytes, a write stays behind and enters a later entry. Three such mutants were listed as harmless. `commands.cfg` now has long words, and kills them.
A listed reason must be read again whenever its variable gains a reader.

**New checks.** Each is for mutants that could give a wrong answer, or break a rule, and that outlived the short runs. The whole of an older check may have killed some too.

| Mutants | Now killed by |
| --- | --- |
| `Written` misses a key of a restore, so a snapshot or a backup misses a write | `moment.cfg`, with `BackupsKeepTheirMoment` |
| `Install` drops the level or the restore; a hollow node bids; a piece hides a lost write | `hollow.cfg`, with `LostWritesGoFirst` |
| A refused write is answered out of turn | `stalled.cfg`, and a clause of `RepliesAreEarned` |
| `IsDisabled` is wrong with two levels; a level is lowered wrongly | `levels.cfg`, with `LimitsAreObeyed` |
| A new leader keeps the `logLevel` of its last term | A stricter `LevelsAreEarned` |
| `Seal` keeps the packed `SET`s | `EntriesAreSealed` |
| A former leader probes; `Commit` takes nonce 1 for 0 | `corners.cfg`, whose nonces count from 1. The model's own are near 1,000,000. |

The unchanged store passed them all. I also expected `full.cfg` to reach every order of refusals, but it lets patience run out only once.

**`LullsHeal` had been weakened.** `PassLull` waits for `DropWrite`. If that cannot run, the walk just ends, and passes. A `DropWrite` that never redirects passed
`catchup.cfg`. `LostWritesCanGo` says that some step is enabled in such a state, and kills it. Asking for a step of that very node failed on the true design,
probably because other work was urgent. A livelock still passes: `Install` without `applied :=` repeats its snapshot for ever, and no lull ends.

**A bug of the checker.** The plot for nonce 1 stopped after its first fault. The model worked out its urgent steps before it counted a fault, so an urgent step
that waited for `FaultsSoFar` stayed disabled. `rejoin5.cfg` had lost 1.8 of its 6.3 million states that way. It passes with them.

**A mistake of mine.** `LimitsAreObeyed` passed the gate, and failed in the mixed model, where an old node's `limit` shows only from its first step. That
refused the upgrade to a new command. `TestTheStoreMayGainACommand` now runs that model.

**The 73 entries about bids and rest.** `bid` and `resting` reach only pre-votes and the guards of timed steps, so their reason holds. I ran each through `rest.cfg` and `failover.cfg`.
Sixteen miss the goal `Woken` and left the list. None broke a property.

**Cost.** The gate took 52 s and 63 s in two runs, on a machine with a load of over 40, and 930 s and 800 s of processor time. It took 49 s before.
[store-model.md](../docs/store-model.md#mutants) has the counts.

## How far the mutants were run

| Mutants | Result | How far they were run |
| --- | --- | --- |
| 1,491 | Killed | By `instep mutate designs/kv --quick`, which took 19 minutes with 8 workers on a busy machine |
| 55 | Killed | By the whole of one check. `--quick` left 39 of them undecided, so it ends as `incomplete`. |
| 361 | Listed | Through the beginning of several checks, and most through the whole of some small ones |
| 406 | Listed | In the same way or further, but on an earlier version of the design |

No listed mutant has been through every check of this design, so the checks may kill more. `--accepted` tries them, at the cost of a full `instep check` for each.

Most of the listed ones only slow the store, stall it, or use more memory, and 64 change nothing. The checks are weak there, since they have no time and no real sizes.
Nor does `LullsHeal` see nodes that exchange messages for ever, because a beat of a lull waits for silence.
