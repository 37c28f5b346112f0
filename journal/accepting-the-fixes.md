# One more try at the fixes of 0.5.0

A model that wrote none of them asked whether the losses, wrong answers and false verdicts that were known at 0.4.0 have ended. It used `a5b7f885`, on four cores of a busy machine, and ran each try once.
Each of those bugs has a plain test, or a sentence in [the limits](../docs/limits.md).

| Fix | The try | Result |
| --- | --- | --- |
| [Founding](bugs/a-wiped-machine-is-founded-again.md) | `--found` on one wiped machine of three, and on two with `--absent` for the third | Neither served without the key. |
| [Lineages](incarnations.md) | Two runs of `trust` that knew nothing of each other | Their nodes made no majority together. |
| [The proxy](proxy.md#the-libraries) | Its own test, with four libraries, 100 kills and 20 pauses | 8,239,633 successes and 1,638 interrupted reads. No write was doubled, reordered or failed. |
| Credentials | Abandoned tries on a machine that returns | [**Broke it**](bugs/a-returning-machine-undoes-a-rotation.md). |
| [An earlier cluster file](bugs/an-earlier-cluster-file-revives-a-password.md) | After that fix, 111 logins with the ended password while its peers started | All refused |
| [`replace`](bugs/a-dead-replacements-address-is-said-to-be-fenced.md) | The same address, with `--resume`, and as `::ffff:127.0.0.3` | The last was taken, and the old machine was indeed fenced. |
| [Invariants](invariants-at-every-step.md) | One of two nodes, false for one step in 24,001 | Failed there |
| [Edits](accepting-edits.md) | A counter that wraps at a million | Exit code 3 |
| [Failing commands](containing-errors.md) | A division by zero, an empty `CHOOSE`, an index out of range | Three errors, no change, and a pass after a restart |
| [Full boxes](bugs/full-boxes-deadlock-nodes-that-must-send.md) | A ring of three that sends from a procedure | A hole |
| [Loops of sends](bugs/a-bounded-loop-is-taken-to-send-for-ever.md) | One that ends by a quantifier over a set from a message | A bound of 4 passed, and one of 3 failed. |
| [Deleted logs](bugs/status-passes-a-deleted-log.md) | 800 MB with the checker paused, and then a restart | `gaps` throughout |
| [Edited settings](bugs/restart-ignores-an-edited-setting.md) | `restart`, also with `--machine` | Exit code 2 |
| [Snapshots](bugs/snapshots-leave-a-variable-out.md) | A `@durable` variable that changes only after 1,000 entries | `marked.cfg` failed. |
| [Seeds](simulator.md#seeds-that-must-pass) | 60 new ones with three replicas, with and without losses | None failed. 65 of 120 had to pass. |

**Until then, no tester had tried** the fixes of [a copy of a constant](bugs/a-nodes-copy-of-a-constant-keeps-the-models-value.md) and of [another version's message](bugs/another-versions-message-stops-a-node.md), as far as this journal says.
Those of own macros, of `split`'s waivers, of reconnecting clients and of `propose`'s ghosts were mended again after a tester's find, and had no record of a try since.

**The six outdated scripts** of [the 146 cases](release-checks.md#the-testers-146-cases-before-050) were all right in adapted copies. `a-derived-key-tears-a-backup` ran with `--unchecked`.

**Of ten cases from public PlusCal designs,** nine were right unchanged. The tenth had guessed the form of [a client's settings](plain-clients.md), and was right with today's.

## A second tester

Another model used `2410610a`, and ran each try once. Own macros, `split`'s waivers, its broken connections, and reconnecting clients still lack a try.

| Fix | The try | Result |
| --- | --- | --- |
| [A returning machine](bugs/a-returning-machine-undoes-a-rotation.md) | Five machines. Two took four tries, the other three rotated, and then a majority with the first two rotated again. | All ended with the majority's password and the last certificate. |
| `propose`'s ghosts | A record of a balance and a ledger, which three processes change | Exit code 2, and no `ghosts` in the settings |
| A copy of a constant | Two instances, one read through a definition, with a deployed value of 7 | The equal edit passed. An edit to the literal 1 broke an invariant. |
| Another version's message | Codes 64 and 63, with no `expects` in the new version | Incomplete |

**The two changed tests** of rival tries keep their assertions, and still test a tie. The password's earlier scene, in which a majority makes the second try, also ends in one password when it is repeated from the minority's folder.
No cluster file of an earlier release was tried with that fix.
