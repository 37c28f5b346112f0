# `Try` compiled an assertion about a mailbox

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A payee asserted that the debit was among all messages. Its node had only its own, so it skipped the credit.

**Cause.** The assertion was left out of the node, but its test was an ordinary `if`.

**Fix.** The test of a statement that only observes counts as observing too, and is left out with it.

**Test.** `TestAnAssertionAboutAllMessagesIsNotCompiledUnderTry`.
