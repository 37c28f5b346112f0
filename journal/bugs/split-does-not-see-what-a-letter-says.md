# `split` did not see what a letter says

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A group mailed `Flushed(sales)`, and another group's client read a count that the unsplit design cannot give.

**Cause.** A history had only ports and faults.

**Fix.** Both models have a step in which another group sees a letter that has left. It changes no state, so the graphs have the states that they had, and it needs no process that plays the other groups. The advice no longer names an `EarlyMail`.

**Test.** `TestAHistoryHasTheLettersForOtherGroups`.

`split` looks only for added histories. `TestASplitRemovesNoHistory` compares the other way on four small designs.
