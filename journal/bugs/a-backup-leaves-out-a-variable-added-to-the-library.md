# A backup leaves out a variable added to the library

- **Found by** an independent tester (a model).
- **Symptom.** A counter that a copy of the library stored was reset by a restore.
- **Cause.** Only snapshots were held against `StoredVariables`.
- **Fix.** `BackupsLeaveNothingOut` refuses a stored variable that is neither in backups nor listed as one that a restore begins anew.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `restore.cfg` fails.
- **What is left.** A variable that entries change and that is not stored.
