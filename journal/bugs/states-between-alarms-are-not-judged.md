# `build` did not judge the states between alarms

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A payout rang three seconds before its funding. Clients read -7, and `NoOverdraft` had passed.

**Cause.** One step of the model rang up to 100 alarms.

**Fix.** Each alarm is a step, with the laws and the invariants. Examples and messages may come between alarms of different times.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
