# `check` refuses some right clients that number their requests

**Found by** an independent tester (a model) of [the new search for late messages](../late-messages.md). It refused 7 of the tester's 34 right clients. Release 0.5.0 passes the six of those that it was given.

**How it shows.** The client tests a dropped message again in a later step, compares by `m.id > id - 1` or `m.id \in 1..id-1`, or files answers by their numbers.

**Cause.** Only `#`, `<` and `\notin` are known as a drop, and any later test of a dropped message misleads again.
Those forms were all that could end the suspicion. The search never asked whether the message had changed the outcome.

**Fix.** A misled client may send and reply [what it could have done anyway](../late-messages.md#what-a-misled-client-may-do). A comparison is a drop if it would go the other way with the client's number in the message's place. So is a search of kept messages that finds nothing new.

**Test.** `TestAClientMayDropALateMessageButNotUseIt`, from "it tidies up after a drop" on.

**Found on the way.** `m.id <= id` counted as a drop, so a client that took any such message for a confirmation passed. It now fails.
And the shadow of a `CHOOSE` took a fresh message in a late one's place, and had none left when the client took that. A numbered client that picks from `answers \ seen` was so refused.
