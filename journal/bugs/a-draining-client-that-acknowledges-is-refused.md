# `check` refuses a client that acknowledges the late answers which it drains

**Found by** an independent reviewer (a model) of the fix of [a late verdict](a-late-verdict-in-a-shared-inbox-books-a-fraud.md). That fix, ce0e249b, caused it. Commit 9c7ed51e passes the design.

**How it shows.** A right client counts its timeouts, drains that many answers with a constant acknowledgement for each, and reads its own at another statement.

**Cause.** A send that a late message has prompted counts once the client reads by another statement, since that read may be for the answer to the send.

**Open.** Number the requests, or take all answers by one statement. The search cannot tell an acknowledgement from an order, and without the rule a client passes that orders something on a late go-ahead. A needless refusal is the lesser harm.

**Test.** `TestAClientMayAcknowledgeWhatItDrains`.
