# `join` ignored its token, and joined the folder's old cluster

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** In the folder of a removed machine, another cluster's `join` line made it a spare of the first.

**Cause.** With a `cluster.toml` there, neither the address nor the token was used.

**Fix.** Only a folder whose roster has this very machine does without the token. Any other knocks, and is refused if it holds another cluster, or if a machine has run in it.

**Test.** `TestJoinTakesNoFolderOfAnotherCluster`.
