# A change that moved a process, or a part of a global, to another node left its data behind

Found by an independent tester (a model), in [the fix for processes that change places](bug-upgrade-swaps-nodes-data.md).

**How it showed.** In one design, two `[[node]]` tables exchanged their second processes. In another, `ShardOf` gave each plain process the other's part of `held`. Both passed their checks, and 100 and 5 became 0 and 0.

**Cause.** The first fix compared only each node's first id. And a global is one value in the mixed model, while a real node has only its own parts of it.

**Fix.** Every id must stay on its node. `build.Holdings` lists what each node alone has of each stored global: all of it, the parts at its ids, or a plain process's parts. No node may get any of what another had, unless a migration makes the variable anew.

**Tests.** `TestAChangeKeepsEachThreadOnItsNode`, `TestAChangeKeepsEachPartOfAGlobalWithItsNode`.

**Cost.** Each change loads both designs once more.
