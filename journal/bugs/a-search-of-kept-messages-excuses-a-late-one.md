# `check` takes any search of kept messages for a drop

**Found by** an independent reviewer (a model) of the fix of [needless refusals](numbered-clients-are-refused-as-late.md), on real nodes. That fix, ce0e249b, caused it. Commit 9c7ed51e refuses the design.

**How it shows.** A client keeps what it hears. Once any answer is there, it replies "approved" unless it finds a refusal with its number. After one timeout, a declined payment is reported as approved.

**Cause.** A quantifier or a look-up that found nothing new counted as a rejection of the late message, whatever the client did next.
Sums and ranges had the same fault: a client that confirmed on `m.id \in 1..id-1` passed.

**Fix.** Those forms are no rejections. Each form that is left was one before.

**Test.** The cases "it confirms if it finds no veto", "it confirms if none is filed" and "it confirms by a range" of `TestAClientMayDropALateMessageButNotUseIt`.

**Cost.** The needless refusals are back.
