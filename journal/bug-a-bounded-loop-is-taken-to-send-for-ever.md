# A loop that ends without a counter is taken to send for ever

**Found by** a reading of the code. **Still open.** It is what is left of [an earlier bug](bug-check-fails-a-loop-of-three-sends.md).

**How it shows.** A loop sends one message to a set three times, and ends by `n := 2 * n`. `check` finds a fourth copy, with a step `Repeat_NAME`. If the reader counts copies without a bound, the check does not end. No wrong design passes by this.

**Cause.** The model folds equal messages unless the text of the design shows that their loop ends. Nor does it see that in a flag, in a counter that moves under an `if` at another label, or under a `VIEW`.

**Why it is open.** Whether a loop ends follows only from the model's states. The checker would have to explore with every copy kept, and fold a lane once it finds a cycle that fills it. That was not tried.

**Test.** `TestALoopThatDoublesIsHeardThreeTimes` in `model/plain` is expected to fail.
