# A pipeline overtakes a transfer to another slot

- **Found by** an independent tester (a model).
- **Symptom.** A transfer got `NOFUNDS` just behind the one that funded it.
- **Cause.** Only the payer was claimed, and the credit runs in a later entry.
- **Fix.** A locking command leaves marks on its keys, which its connection's later requests wait for. Such a wait halts the connection, so pipelines on hot accounts are slower.
- **Test.** `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants it, and `NobodyOvertakes` fails.
- **What is left.** Another client can see two credits to one payee in the other order, if the first was queued.
- **Across groups,** a second tester (a model) still got that `NOFUNDS` through the proxy, 100 times of 100. The proxy now holds a command behind its client's open transfer to that slot, and a transfer behind the open commands for its payee: `TestAPipelineKeepsItsOrderForAPayeeInAnotherGroup`.
  Later commands of the connection wait too, so one that a stalled group holds fails at half its time: `TestATransferOfAStalledGroupFailsOnlyTheCommandsForItsPayee`. A chain of transfers now goes one at a time, and what does not fit in `--timeout` gets an error. In single runs on three groups, 1,000 random transfers among 100 accounts took 0.5 s in place of 0.3. Among 10 accounts they took 0.8 s in place of 0.4, and 50 timed out. Among 10,000 nothing changed.
  A direct pipeline has no order across groups.
