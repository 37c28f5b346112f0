# `upgrade` saw one key, one new item or a step of neither version for another

**Found by** an independent tester (a model) of [the rule for leaves](a-condition-is-seen-in-one-item-for-all.md). Three changes passed, and after a rolling upgrade the nodes had different balances. Four more passed in a test.
In each, one version stores `n` and the other `Bonus(n)`, which is `n` for the model's deposits.

| Change | Cause |
| --- | --- |
| Two `await`s or two `if`s pick a branch | A step was compared with itself without one edit. That ran both branches or neither, so the sum differed. |
| `books \o <<1, n>>` for `books \o <<0, Bonus(n)>>` | New items were counted by value, without their positions. |
| `books[k] := ...` | A claim lacked the keys, and nothing was owed in a state in which both steps left the same. |
| Another `SubSeq`, another length, a swap, another value under a computed key | A cut was no write, an item that had moved was seen to differ, and keys were no leaves. |

**Fix,** in `leaves.go` and `places.go` of `internal/checker/mixed`. The leaves of a write now say all of it: scalars, computed keys, lengths and the keys of its place. A claim names the node, the keys and the position.
A leaf is owed wherever the versions write it differently and leave the same, and is not seen while the other version writes that value elsewhere.
It is accounted for three times: without the edit, against the old version's whole step, and against that step from the variables that the old version would have. The claims of each are kept apart.

**Test.** `TestOneLeafIsNotSeenForAnother`. The gate passed 15 of its 20 changes before. The tester's three scripts now get exit code 3.

**What failed.** Each of these refused harmless changes.

- Refusing a variable that edits decide in two steps: a request that is barred, and the copying of a log, are two such steps.
- Seeking a moved value in messages too. A model has few values, so a connection's number was equal to a count.
- Asking for lengths where only stored data differs, and the code is the same.

**Cost.** A harmless swap, or an edit that only one of the nodes or keys that run it can show, needs a waiver. Ids are as before.
The store's test of `OnceBytes` took 207 s in place of 182 s, and 317 s of processor time in place of 264 s: one run each, on two cores of a shared machine.
It took 397 s while each node's and each comparison's sighting of one leaf started the count of vain trials again.

**What is left** is [an edit that is seen in each place](a-seen-difference-hides-a-larger-one.md), and does more with larger values.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
