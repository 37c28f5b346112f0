# `check` passes a client that reads a used answer again with `CHOOSE`

**Found by** reading, while [the search for late messages](../late-messages.md) was replaced. Release 0.5.0 passes the design too.

**Design.** Answers go to a set that only grows. A plain client that never gives up replies with `(CHOOSE x \in answers : TRUE).v`, so a later request can get the first one's reply.

**Cause.** In such a set, a request may rely on what an answered one has been told, as a client of a consensus does. That was judged only at a `with`, where a fresh message can be tried in the old one's place.

**Fix.** A `CHOOSE` is judged as a `with` is, also inside an operator, a quantifier or a set's constructor: if it picks a used message, and a fresh one meets its condition, that one is its shadow.
The condition sees the whole set, so a client may still pick the highest of all answers.

**Test.** The cases that begin with "it picks a used one", and "it branches on a used one" of `TestAClientMayDropALateMessageButNotUseIt`, and `TestARequestMayRelyOnAnOldMessageOfASetThatOnlyGrows`.

**Not chosen.** To take every such message for late, which would refuse that client of a consensus. So [a search by `\E`](a-search-of-a-growing-set-finds-a-used-answer.md) still passes.
