# A timeout in a second round trip gives each request the last one's reply

**Found by.** An independent tester (a model) of the compiler.

**Design.** A plain client waits for a price, has a bank charge it, and waits 1 s for the receipt, which is its reply. It is `internal/model/plain/testdata/late/receipt`.

**How it showed.** `build` and `verify` passed. After one pause of the bank, item 3 got the receipt 200, and item 1 got 300.

**Cause.** `quiet` is one flag for all of a client's mailboxes. Only a request's first send sets it, and any message to the client ends it. The price must come first, so no order of steps takes the old receipt while it is set.

**Since 0.5.0.** It did not come with a fix. Release 0.5.0 builds the design too, and [the later check](after-one-timeout-each-request-gets-the-last-ones-reply.md) misses it.

**Fix.** [The mechanism was replaced](../late-messages.md). Each message in each box is now known to be late or not.

**Test.** `TestALateMessageIsFoundWhereverItComesFrom`, with more cases in `late_test.go`.
