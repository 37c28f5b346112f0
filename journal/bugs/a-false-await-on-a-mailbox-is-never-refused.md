# A false `await` on a mailbox was never refused

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A repeated order got no reply, and held up its connection.

**Cause.** Any guard that mentioned a mailbox was left to block.

**Fix.** Only its conjuncts that an arrival may make true block. The others refuse the request.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes.
