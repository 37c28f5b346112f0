# A client that numbers its requests is refused for a message that it drops

**Found by.** An independent tester (a model) of the compiler.

**Design.** A plain client drops replies with another number. A timeout or a dropped message uses up one of two tries, and then it replies -1. It is `internal/model/plain/testdata/late/tries`.

**How it showed.** `build` said that the reply is reached on a late message, and advised to number the requests. The design is built if the client waits again after a drop.

**Cause.** Only a fresh message, or a branch that waits for none, clears `stale` (`note` in the former `stale.go`). Nothing asks whether the late message was used.

**Since 0.5.0.** It came with a fix: [the check for late messages](after-one-timeout-each-request-gets-the-last-ones-reply.md). Release 0.5.0 builds the design.

**Fix.** [The mechanism was replaced](../late-messages.md). A message whose number the client has found to be another counts only if its content reaches the reply.

**Test.** `TestALateMessageIsFoundWhereverItComesFrom`, with more cases in `late_test.go`.
