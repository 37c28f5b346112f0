# If two nodes answer one message, requests get earlier ones' replies

**Found by.** An independent tester (a model) of the compiler.

**Design.** A front hands each request to two mirrors, and a plain client goes on at the first answer. It is `internal/model/plain/testdata/late/mirrors`.

**How it showed.** `build` and `verify` passed. With no fault, 1, 2 and 3 were doubled to 2, 2 and 4.

**Cause.** `AfterRequest` in `Mailboxes.tla` suspects an answered request only by how many messages the client itself has sent.

**Since 0.5.0.** It did not come with a fix. Release 0.5.0 builds the design too, and [the fix for resent requests](a-resent-request-gives-the-next-one-its-second-reply.md) left it.

**Fix.** [The mechanism was replaced](../late-messages.md). A message is late if the client has caused it before its present request, however many there are.

**Test.** `TestALateMessageIsFoundWhereverItComesFrom`, with more cases in `late_test.go`.
