# A pipeline overtakes a transfer to another slot

- **Found by** an independent tester (a model).
- **Symptom.** A transfer got `NOFUNDS` just behind the one that funded it.
- **Cause.** Only the payer was claimed, and the credit runs in a later entry.
- **Fix.** A locking command leaves marks on its keys, which its connection's later requests wait for. Such a wait halts the connection, so pipelines on hot accounts are slower.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `NobodyOvertakes` fails.
- **What is left.** Another client can see two credits to one payee in the other order, if the first was queued.
- **Across groups** there is no order, as in 0.5.0 and as the proxy's page says. Two new sentences of the manual had left that out, and a second tester (a model) got `NOFUNDS` through the proxy 100 times of 100. They now say so. Holding such commands in the proxy was not built: they would wait out their timeout in a deep pipeline, and hold up all callers that share a connection.
