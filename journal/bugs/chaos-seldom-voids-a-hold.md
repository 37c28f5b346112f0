# `chaos` on the bank could end without one valid `VOID`

**Found by** a fixer (a model), when `TestMoneyIsConservedThroughFaultsAndBackups` failed in one run of six.

**How it showed.** `chaos` exited with 3: `VOID` got no answer but an error, in 532 tries. The other runs had two to four results of it, in 176 to 550 tries.

**Cause.** A client takes the name of the last hold that was made, but draws the key apart from it. The two seldom meet, and the end of a run has a limited number of tries.

**Fix.** As a run of `chaos` or `judge` ends, a command that succeeds is followed by one that lacks results, if the first has all its arguments, a handle among them. Four runs then had their two results of `VOID` in 81 to 205 tries.
The test of the bank is unchanged.

**Dropped.** Keeping the key with each handle. That would change the requests of every seed of `simulate`.

**Test.** `TestARareSuccessIsFollowedByWhatNeedsItsKeyAndHandle`.
