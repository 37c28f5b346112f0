# A restore runs messages at the time zero

- **Found by** an independent tester (a model).
- **Symptom.** What a backup's messages stored expired at once, in 1970.
- **Cause.** The time came only with a restore's last step.
- **Fix.** From level 56, the claim sets the time to just before the backup's moment, and it stands still while rows load. The entry with the messages is dated. Neither it nor the finish passes an alarm. Leaving stamps out at the leader would not do: it cannot see a claim or a finish that it has not applied.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `deadline-tours.cfg` fails.
