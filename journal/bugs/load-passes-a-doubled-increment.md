# `load` passed a doubled increment

**Found by.** An independent tester (a model), by reading.

**How it showed.** With `--increments`, a counter that rose by more than was sent passed.

**Cause.** A reply was only held to be above the earlier ones.

**Fix.** It must also be below the first reply plus the number of attempts. Loads from several machines share their counters, and are not held to that.

**Test.** `TestAnIncrementThatNobodySentIsCaught`.

**Cost.** 24 bytes for each key in place of 8, with `--increments`.
