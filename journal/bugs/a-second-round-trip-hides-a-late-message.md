# A late message passes if the client takes a fresh one after it

**Found by.** An independent tester (a model) of the compiler.

**Design.** A plain client asks a catalog for a price, and gives up after 1 s. Otherwise it has a bank charge that price, and replies with the receipt. It is `internal/model/plain/testdata/late/price`.

**How it showed.** `build` and `verify` passed. After one pause of the catalog, item 3 was charged 200, and item 1 was charged 300.

**Cause.** `AfterTaking` in `Mailboxes.tla` clears `stale` at any message that is taken when the client is not `quiet`. It cannot tell a late message that was used from one that was dropped.

**Since 0.5.0.** It did not come with a fix. Release 0.5.0 builds the design too, and [the later check](after-one-timeout-each-request-gets-the-last-ones-reply.md) misses it.

**Fix.** [The mechanism was replaced](../late-messages.md). A send that is made of a late message now spoils the reply, whatever follows.

**Test.** `TestALateMessageIsFoundWhereverItComesFrom`, with more cases in `late_test.go`.
