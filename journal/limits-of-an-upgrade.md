# The limits of an upgrade

**The problem.** `upgrade` passed changes that break an invariant beyond the model's reach. With `Short(n) == n % 1000` already in use, `last := Short(last + 1)` was approved, and tickets repeated.
The [rules](judging-changes.md#limits-without-a-name) paired edited expressions by their text, and each review found a spelling that they lacked.

| Option | Outcome |
| --- | --- |
| Move every far number onto a small one, and search again | Not built. Numbers are also units and offsets, properties are written for their values, and a moved limit must still be shown to be crossed. So it needs the other option too. |
| Ask that every changed comparison is seen both ways | Not built. Most have no limit, and a bounded search would refuse most new code. |
| Watch the primitives in the evaluator, by step | Not built. The store has one step for all its work, so every change would ask for every limit. And a run does not show what changed beyond a limit. |
| Unfold both versions, follow numbers to the primitives, and watch those that differ | Chosen. |

Calls, macros and local names are unfolded and constants evaluated, so only primitives are left. One to which a limit flows is a *jump*. The model gets a copy of each operator on the way to a jump, so that each call is seen by itself.
A crossing must be at the far limit: `x \in {0, 1000}` is both true and false near 0, and `(x - 1) % 1000` wraps at once. So the other operand must reach the limit, and a dividend must span a period.

## What failed

| Try | Outcome with the store |
| --- | --- |
| Follow whole paths of fields, from each jump | No result in ten minutes. A path now keeps its first and last field, and sets of marks spread through one graph. |
| Follow values through the standard resources' models | 481,000 nodes, and a connection's number was a limit of nearly every comparison. With links alone there are 65,000. |
| Keep only the innermost field | A command's weight, 96, reached every index of the log. |
| Ask for every jump on which a changed effect depends | All effects depend on almost all jumps. The upgrade from 0.3.0 was refused at more than 80 places, and `DEBIT` at 14 even after two exemptions. |
| Take the 10 at which a numeral grows for a limit of any length | `DEBIT` was refused at 40 places. |
| Take a level for a limit | A third new command would have needed hundreds of crossings, since the level travels in a command's `ticket`. |

So a jump is graded by how near to it the versions differ. A new limit, operand or destination needs a crossing. For a change that is farther off, a limit that some `.cfg` file scales down counts as modelled.
A jump that no search evaluates at some call is left to [coverage](coverage.md), unless its limit is new and unscaled, or a changed constant. A read of the store calls the code of `SCAN`, for instance, behind a test for `GET`.

A wrong guess: I expected crossings to be enough. But a model in which two limits are both 1 crosses each, and hides the change from one to the other. So a model counts only if it keeps the order of limits that meet.

## Constants that hide a change

A review then passed `b + n - Fee`, with `Fee = 0` in the `.cfg` file: no jump, and no constant that differs. And a literal that became a scaled constant was called unsafe, since only one model had it scaled.
Equal operands now get equal values. A constant that changed code computes with gets a second search with its deployed value. That could not replace the first, since a deployed limit is out of reach.
It missed `old.last - Base`, whose tickets repeat only after a thousand, so a 0 or 1 is also tried as 2.
The next review raised one constant and lowered another, and the two doublings cancelled. So changed constants get the second search too, and each has its own factor.

The store's `RealSlots = TRUE` breaks `FullMemoryRefuses` in one version alone. The mixed walks found that by luck, the search of one version did not, and the upgrade from 0.3.0 was called unsafe.
That search is now 16 times as long as the second one, and what it finds under any configuration holds for all.

## What it costs

Unfolding and comparing two versions of the store takes about 2 s. The upgrade from 0.3.0 passed in 337 s of processor time, where the old rules took 374 s. With the second searches it takes 448 s at `--effort 0.3`, against 264 s (one run each, 4 workers, on a loaded machine).
`DEBIT` needs no second search (363 s at the default effort), and half of `BatchBytes` does (591 s, against 389 s without). Both pass. The latter needs the default effort: at 0.2 no search crosses one of its three uses.

The code is about 1,300 lines longer than the rules were; I had hoped for fewer. A harmless new literal of 1000 is refused until it is a constant, and so is a harmless change beside an old one.
A model that ends at a crossing does not show what follows: `(last + 1) % 4` passes with four tickets. The primitives that can jump are a table, and a collision of hashes is not in it.
Nor is a far literal offset, such as `last - 1000`, a jump: its fault shows only in a longer run.

## The third review

Of 40 unsafe changes, 9 passed, and five were shown to leave replicas with different balances.

Six had a limit that entered or left a named set or table, as from `Free == {2}` to `{2, 20}`. A changed constant counted as crossed if either version's search crossed it, which is right for a bound and wrong for a set.
Each version's set must now be crossed with its deployed members. All six are refused, and the review's six controls still pass.

**Three still pass.** In each the scaled values hide the change, and the search with the deployed values is too short to reach it:

| Change | Model | Live |
| --- | --- | --- |
| A fee of `Max(Floor, n \div Den)`, with `Den` from 100 to 50 | `Floor = 1`, `Den = 2`, `n` up to 3 | 59400 and 58880 |
| Rounding by `(Den + 1) \div 2` in place of `Den \div 2`, with `Den = 25` | `Den = 2` | 720 and 669 |
| `n > Low` becomes `n = High` | The two agree on all its values | 660 and 710 |

Crossing a jump is not the same as seeing the versions differ. The next thing to try is to evaluate each changed expression of both versions on integers around its deployed limits, outside any search.
If they differ there, some search must have seen them differ, or the result is incomplete.
