# A snapshot forgets a payer's lock

- **Found by** an independent tester (a model).
- **Symptom.** A node that had caught up by a snapshot, and then led, gave out a locked payer's balance. The money was spent twice.
- **Cause.** A piece's bucket went into `rows`, but not into the index `locked`. No model had both a lock and a snapshot.
- **Fix.** All rows of a snapshot go through `TakeRows`. Each boot makes the index again, which mends nodes that took such a snapshot, and costs a pass over the rows.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `lock-snapshot.cfg` fails. The mending at boot has no test of its own.
- **What is left.** Payers that 0.5.0 left overdrawn or locked stay so, and no tool lists them.
