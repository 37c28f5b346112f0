# `join` said that a removed machine was in the cluster

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `join` is also how a machine that has joined starts again. In the folder of one that had been removed meanwhile, it printed that the machine is in the cluster, and then stopped.

**Cause.** It took its own folder's word, and asked nobody.

**Fix.** It asks the other machines, and exits with 2 if one says that this one has left. If none answers it starts, as it must after a power cut, and says that it could not ask.

**Test.** `TestARemovedMachineKeepsNoPower`.

**Cost.** Such a start takes up to 2 s longer while a machine's packets are lost.
