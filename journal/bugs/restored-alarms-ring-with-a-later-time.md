# Restored alarms ring with a later time

- **Found by** an independent tester (a model).
- **Symptom.** Orders that alarms booked had later dates after a restore.
- **Cause.** The time moved on while only some alarms were loaded. The file's own time is too late as well, since it is read once all pages are.
- **Fix.** From level 56, the claim sets the time to just before the backup's moment, and it stands still while rows load. The entry with the messages is dated. Neither it nor the finish passes an alarm.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `deadline-tours.cfg` fails.
