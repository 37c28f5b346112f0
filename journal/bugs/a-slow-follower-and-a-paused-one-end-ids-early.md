# A slow follower and a paused one end ids early

- **Found by** an independent tester (a model).
- **Symptom.** With one clock behind and one node paused, an id and a lease ended early.
- **Cause.** Of two clocks that disagreed the earlier counted, and lifetimes began from it.
- **Fix.** Either choice ends something early. So writes that need the time are refused until a majority agrees, and letters wait. That costs availability under these two faults together.
- **Test.** The scene `slow-clocks`.
