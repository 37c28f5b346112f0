# `check` passes a client that takes a late refusal for its own

**Found by** an independent reviewer (a model) of the fix of [needless refusals](numbered-clients-are-refused-as-late.md), on real nodes. That fix, ce0e249b, caused it. Commit 9c7ed51e refuses the design.

**How it shows.** A client checks the number of an approval, and not of a refusal. At a timeout it sends a void and replies "not charged". After one timeout, a late refusal gives that reply with no void, and the amount is charged.

**Cause.** A misled client could give any reply that a timeout leads to. The deeds on those ways were one flat set, so a reply counted without the sends before it.

**Fix.** The rule is gone. A misled client may not reply.

**Test.** The case "any refusal ends as a timeout" of `TestAClientMayDropALateMessageButNotUseIt`, and the one with a send at the timeout in `TestALateMessageMayPromptOnlyAnAcknowledgement`.

**Not chosen.** To keep each reply with the sends before it. A timeout may also set variables that later requests rely on, so that alone would not be sound.

**Cost.** The needless refusals are back.
