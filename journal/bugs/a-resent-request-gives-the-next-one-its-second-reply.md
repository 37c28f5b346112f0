# After one resend, each client got the reply to the request before its own

**Found by.** An independent tester (a model) of [the check for late messages](after-one-timeout-each-request-gets-the-last-ones-reply.md).

**How it showed.** A plain client sent its request again after a timeout, and went on at the first reply. `build` and `verify` passed. After one pause of the server, 3 was doubled to 4.

**Cause.** The check took a request for settled at its first message, and forgot it.

**Fix.** A request may still get an answer if it has sent several messages, in one statement or in more, or if none came after its last.

**Test.** `TestACheckFindsAReplyFromALateMessage`.

**Not chosen.** To suspect every earlier request would refuse a client that takes messages which nobody asked for, such as a consumer.

**Left.** A server that answers one message twice is not found so, unless the client has `rounds`. A client that sends several messages, and answers from one that nobody asked for, is now refused.

**Cost.** The model keeps a client's request until its next one, which can add states.

**Since then** [the mechanism has been replaced](../late-messages.md).
