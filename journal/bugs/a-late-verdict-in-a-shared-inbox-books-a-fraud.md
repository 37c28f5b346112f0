# `check` passes a client that branches on a late message and then reads the same mailbox

**Open.** `TestALateMessageIsFoundBehindAnotherReadOfItsMailbox` is expected to fail. No fix has been tried yet.

**Found by** an independent tester (a model) of [the new search for late messages](../late-messages.md), on real nodes.

**How it shows.** A client asks for a verdict, sends "book" or "decline" by it, and replies with the receipt. Both answers come to one mailbox. After one timeout, an amount that must be declined is booked. `check`, `build` and `verify` pass.

**Cause.** The next read of a mailbox clears `misled`, and a send counts only if its operands differ from their shadows. A choice between two constant sends is so forgotten.

**To try.** Count each send of a misled client, unless it repeats one of this request's.
