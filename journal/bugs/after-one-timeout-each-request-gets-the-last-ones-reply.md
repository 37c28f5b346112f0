# After one timeout, each request got the last one's reply

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A client gave up on a late reply, and took that for its next request. `check` and `verify` passed.

**Cause.** The model tested only that some reply was owed.

**Fix.** A model tries every order, so a late message can also arrive before anybody has sent the client anything new. `check` fails if a reply follows from a message that is taken then, after a different request ended with none.

**Test.** `TestACheckFindsAReplyFromALateMessage` and `TestALateMessageMayAnswerOnlyARetry`.

**Not chosen.** A tag on each message would change the values that a design's guards and properties see.

**Left.** A request that repeats the lost one's choices, or its number, counts as a retry, which that one's reply may answer.

**Since then** [the mechanism has been replaced](../late-messages.md).
