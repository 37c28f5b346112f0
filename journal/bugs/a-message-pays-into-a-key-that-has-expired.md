# A message pays into a key that has expired

- **Found by** an independent tester (a model).
- **Symptom.** A machine passed `build`, and lost payments that were made just after a wallet's expiry.
- **Cause.** The laws have one time for all groups, but a real group gave most letters none.
- **Fix.** Every letter follows a time, by the rule that requests have (`StampOrPoll`). That costs an entry for each letter.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `StepsAreDated` fails.
