# `check` passes a client that finds a used answer with `\E`

**Found by** reading, with the fix of [the same for `CHOOSE`](a-used-answer-in-a-growing-set-passes.md). Release 0.5.0 has no such search.

**How it shows.** Answers go to a set that only grows. A client replies by `\E x \in answers : x.v = 2`, which an answer to an earlier request makes true.

**Cause.** A request may rely on what an answered one has been told, as a client of a consensus does. A `with` or a `CHOOSE` picks one message, so a fresh one can be tried in its place. A search of the whole set picks none, and reads the same whether it asks for a lasting fact or for this request's answer.

**What failed.** To take each used answer for late finds this client. It also refuses right ones: "it picks the highest ever", and `TestARequestMayRelyOnAnOldMessageOfASetThatOnlyGrows`.

**Open.** Put the request's number in the search.

**Test.** `TestAUsedAnswerIsFoundHoweverItIsRead`.
