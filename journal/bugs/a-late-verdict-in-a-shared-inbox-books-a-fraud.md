# `check` passes a client that branches on a late message and then reads the same mailbox

**Found by** an independent tester (a model) of [the new search for late messages](../late-messages.md), on real nodes.

**How it shows.** A client asks for a verdict, sends "book" or "decline" by it, and replies with the receipt. Both answers come to one mailbox. After one timeout, an amount that must be declined is booked. `check`, `build` and `verify` pass.

**Cause.** The next read of a mailbox clears `misled`, and a send counts only if its operands differ from their shadows. A choice between two constant sends is so forgotten.

**Fix.** A misled client's send counts, unless it rejects the message afterwards.
The same mistake needed no send: a client could branch on a late message to one of two reads. After such a branch, only the read that it came from clears `misled`.

**Test.** `TestALateMessageIsFoundWhereverItComesFrom/inbox`, `TestALateMessageMayPromptOnlyAnAcknowledgement`, and the case "it branches to another read".

**What failed.** Counting every such send refused two right clients that acknowledge each message with a constant. So a send that owes nothing to the message's content counts only once the client takes a message by another statement.
That still [refuses a right one](a-draining-client-that-acknowledges-is-refused.md).
