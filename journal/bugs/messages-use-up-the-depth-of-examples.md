# Messages used up `Depth`

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** Two wires in a row overdrew their payer, and `build` passed with a depth of 5.

**Cause.** Each delivery, delay and change of level counted as an example, so no run ended two wires.

**Fix.** Only examples that change the state count, and a second delay in a row. Messages and alarms have a constraint of their own, and `build` says if it dropped a step.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`. `TestAnArmThatNoExampleReachesIsAHole` now finds three holes at depth 3 in place of four, since a message's arm is reached.

**Cost.** The bank's laws have 8,013 states in place of 1,844.

**What failed.** With free delays and levels, the store's 330 examples had 195,000 states after a minute, with 130,000 still to expand, against 41,000 in all. So those two still count where a machine has over 100 examples.
