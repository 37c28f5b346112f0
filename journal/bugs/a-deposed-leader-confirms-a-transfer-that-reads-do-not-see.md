# A deposed leader confirms a transfer that reads do not see

- **Found by** an independent tester (a model).
- **Symptom.** A read after a transfer's `OK` did not see it.
- **Cause.** Any node that applied a `Resolve` answered its waiting client, but reads see what the leader has applied.
- **Fix.** A node that does not serve answers `ERR outcome unknown`.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `OnlyServersResolve` fails.
