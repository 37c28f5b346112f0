# `upgrade` waited for a constant to differ

**Found by** a rerun of the case in which a backup is restored after a migration. Its set-up failed.

**How it showed.** A change from euros to cents, with a right migration, exited with 3: the first item of a backup's page "is the same for both in the model". That item is the literal `"0"`.
A search for more of the kind found that `if (b.n > 0)` around a deposit was refused too.

**Cause.** Both are leaves that no search can see differ, and that were owed all the same.

| Change | Cause |
| --- | --- |
| Cents | All items of a computed sequence had one influence, so the cursor and the keys had that of the balances. `FromInt` made it a choice among values, where a copy would not. |
| A guard | Against the old version's step, the deposit was owed wherever the guard held. Its two copies seemed to have different sources: the edit had shaped the table, and the merged program has the new copy after the old. |

**Fix,** in `positions.go` and `written.go` of `internal/checker/mixed`. An item has only the influence that its position allows, through records, tuples, a literal head, functions on ranges, names and operators.
`FromInt` and `ToInt` are one to one, and count as copies. Two steps that start from one state are compared by what their own code does. Ids are as before.

**Test.** `TestAnItemThatNoEditGoesIntoNeedNotDiffer` and `TestAStatementMayGainAGuard`. `TestAnItemThatAnEditGoesIntoMustDiffer` shows that the items beside those are still owed.

**A wrong guess.** That [exact places](one-leaf-is-seen-for-another.md) caused both. They caused the second. The first was refused before them too.

**Cost.** The tracer makes one more pass. It still takes for one the items that a recursive operator or a cut gives, and wants a call such as `[j \in S |-> Item(j)]` to differ for each key. Those may need a waiver.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestAChangeThatNoSearchSeesIsNotPassed` tests that.
