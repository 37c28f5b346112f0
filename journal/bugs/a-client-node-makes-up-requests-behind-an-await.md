# A client's node made up payments

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** With no client connected, the server was paid 6. The branch that pays awaited that no such payment had been sent.

**Cause.** Any guard that mentioned a mailbox made a branch the node's own, with all its choices.

**Fix.** Only a guard that an arrival may make true counts. The analysis that the model already had says which those are. `build` refuses a choice in such a branch, unless it picks the message.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes. `TestAClientWhoseNodeWouldLeaveItsModelIsRefused`.
