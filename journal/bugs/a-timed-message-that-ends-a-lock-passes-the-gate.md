# A timed message that ends a lock passes the gate

- **Found by** an independent tester (a model).
- **Symptom.** A hold that a message set ended in 1970.
- **Cause.** The laws excuse a message on a locked key from `TimedOps`, and its letter then had no time.
- **Fix.** Every letter follows a time, by the rule that requests have (`StampOrPoll`). That costs an entry for each letter.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `StepsAreDated` fails.
