# `FCALL outcome` did not give the reply of a `SETNX` that was spelt with `FCALL`

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** It gave `OK` and null for 1 and 0.

**Cause.** Only the plain spelling matched the form that remembers the number. `APPEND` missed its form in the same way.

**Fix.** The gateway takes `FCALL name n` off a wrapped command, and matches again.

**Test.** `TestACallMeansTheSameInEachSpelling`.
