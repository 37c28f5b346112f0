# Requests pass alarms that set further alarms

- **Found by** an independent tester (a model).
- **Symptom.** After an outage, a hold was captured 7.5 s after its end.
- **Cause.** Only the alarms that were due before any had rung were counted.
- **Fix.** Requests wait while an alarm is over 500 ms late. From level 56, their entry also rings what its alarms set, up to about 75,000. Waiting for each due alarm was the other option, but it would stall a group with ids at every batch.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `deadline-tours.cfg` fails.
- **What is left.** A longer chain within 500 ms is still passed. An alarm that sets itself for the same time for ever now stops its group, where it stopped the group's time.
