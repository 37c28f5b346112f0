# `check` refuses some right clients that number their requests

**Found by** an independent tester (a model) of [the new search for late messages](../late-messages.md). It refused 7 of the tester's 34 right clients. Release 0.5.0 passes the six of those that it was given.

**How it shows.** The client tests a dropped message again in a later step, compares by `m.id > id - 1` or `m.id \in 1..id-1`, files answers by their numbers, or branches on a message's type before its number.

**Cause.** Only `#`, `<` and `\notin` are known as a drop, and any later test of a dropped message misleads again.
Those forms were all that could end the suspicion. The search never asked whether the message had changed the outcome.

**Open.** Compare the number first, by `=`, and do not test a message that you have dropped.

**What failed.** A fix let a misled client do [what it could have done anyway](../late-messages.md#what-a-misled-client-may-do), and took sums, ranges and searches of kept messages for drops.
It passed wrong clients that had been refused, [by a timeout's reply](a-late-refusal-passes-as-a-timeout.md) and [by a search](a-search-of-kept-messages-excuses-a-late-one.md), and was taken out.

**Test.** `TestAnyNumberedClientPasses`.

**Found on the way.** `m.id <= id` counted as a drop, so a client that took any such message for a confirmation passed. It now fails, and so does a right one that tests `2 * m.id > 2 * id - 1` and then replies.
And the shadow of a `CHOOSE` took a fresh message in a late one's place, and had none left when the client took that. A numbered client that picks from `answers \ seen` was so refused.
