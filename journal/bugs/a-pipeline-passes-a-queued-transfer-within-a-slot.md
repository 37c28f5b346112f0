# A pipeline passes a queued transfer within a slot

- **Found by** an independent tester (a model).
- **Symptom.** A pipeline read 0 from an account that its own earlier transfer then funded.
- **Cause.** A debit that depends on a reservation is queued in the machine, and the leader let all later requests by.
- **Fix.** [Marks](a-pipeline-overtakes-a-transfer-to-another-slot.md) hold them. From level 56, the machine also keeps the order of debits that came in one batch.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
