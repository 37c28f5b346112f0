# `check` passes a client that finds another number and confirms all the same

**Found by** reading [the search for late messages](../late-messages.md), and by an independent reviewer (a model) of it. Release 0.5.0 has no such search.

**How it shows.** A client runs `if (m.id = id /\ ~m.ok) { got := 0 } else { got := 1 }`, where 1 means "approved". A late answer then approves the request. So it is with `if (m.id < id) { got := 1 }`.

**Cause.** A comparison that finds another number ends the suspicion, whichever branch follows. With 1 for "no outcome" the same text is a right client, and a design does not say what its replies mean.

**What failed.**

- To keep the suspicion until the client waits again finds both clients. It also refuses 9 right ones of `TestAClientMayDropALateMessageButNotUseIt`, among them the plain `if (m.id = id) { got := m.v }`.
- To allow just the replies of a timeout [passed other wrong clients](a-late-refusal-passes-as-a-timeout.md).

**Open.** Wait again after a message with another number.

**Test.** `TestAClientMayNotConfirmAfterADrop`.
