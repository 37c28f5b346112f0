# `trust` of sealed hosts compared no messages

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** All running hosts of the bank were sealed, some on old copies. `trust` exited with 0, and the balances were 1000 too high.

**Cause.** It asked whether the design sends messages while no node ran that could say so.

**Fix.** It asks again once the groups serve.

**Test.** `TestTrustOfSealedHostsListsItsDoubts`.

**What failed.** To assume messages beforehand: the way to ask for routes also comes from a running node.
