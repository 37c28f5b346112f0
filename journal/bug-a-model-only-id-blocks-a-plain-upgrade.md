# The id of a process of the model blocks a plain design's upgrade

**Found by** an independent tester (a model) of the compiler. **Still open.**

**How it showed.** A durable plain design changed only in `Auditor = 20` for `Auditor = 10`, a `model_only` process. The upgrade was refused: "the state does not fit the design". No data was lost.

**Cause.** Couriers are numbered from the largest integer id of all processes, and the stored outboxes and counters are functions on those numbers.

**Why it is open.** Numbering them from the compiled processes alone would renumber the couriers of released clusters, whose data and recordings would then not fit. The conversion has to rename those keys, which was not tried.

**Test.** `TestAProcessOfTheModelLeavesTheCouriersTheirIDs` in `compile/build` is expected to fail.
