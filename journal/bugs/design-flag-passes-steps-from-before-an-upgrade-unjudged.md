# `verify --design` passed steps that it never held against that design

**Found by** an independent tester (a model) of the checker.

**How it showed.** A design that forbade all three recorded steps got a pass once the cluster had been upgraded.

**Cause.** The given design stands for one version. The others' events were judged by their stored sources, and nothing said so.

**Fix.** With `--design`, a recording of several versions has a gap. To hold all events against the one design would fail each right upgrade.

**Test.** `TestAGivenDesignPassesNoStepOfAnotherVersion`.
