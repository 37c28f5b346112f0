# A queued transfer pays into an expired key

- **Found by** an independent tester (a model).
- **Symptom.** A transfer said `OK`, and its money was swept away with the payee.
- **Cause.** A letter had a time only if an op of `TimedOps` was in it, and an idle group lags an expiry by 100 ms.
- **Fix.** Every letter follows a time, by the rule that requests have (`StampOrPoll`). That costs an entry for each letter.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `StepsAreDated` fails.
