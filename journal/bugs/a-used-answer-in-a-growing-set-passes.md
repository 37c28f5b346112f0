# `check` passes a client that reads a used answer again with `CHOOSE`

**Open.** `TestAUsedAnswerIsFoundHoweverItIsRead` is expected to fail.

**Found by** reading, while [the search for late messages](../late-messages.md) was replaced. Release 0.5.0 passes the design too.

**Design.** Answers go to a set that only grows. A plain client that never gives up replies with `(CHOOSE x \in answers : TRUE).v`, so a later request can get the first one's reply.

**Cause.** In such a set, a request may rely on what an answered one has been told, as a client of a consensus does. That is judged only at a `with`, where a fresh message can be tried in the old one's place.

**Not chosen.** To take every such message for late, which would refuse that client of a consensus.
