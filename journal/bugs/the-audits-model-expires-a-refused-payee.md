# The audit's model let a refused transfer look at its payee

**Found by** CI, when `TestRollingFromLastRelease` called one book of 1,192 not strictly serializable. All hosts still ran 0.5.0 at that moment.

**How it showed.** A transfer from `d` to `c` was sent 1 ms before `d` expired, and took 27 ms. Meanwhile a transfer from `c` to `d` got `NOFUNDS`, since the credit had not reached `c`. Every balance and reply added up.

**Cause.** The test was wrong. Its model decides whether a key has expired when a command uses that key, and counted the payee of a refused transfer as used. So `d` was gone before the first transfer could debit it.
But `NOFUNDS` depends on the payer alone, and tells a client nothing of the payee. With a `GET c` in its place, the model took the same history.

**Fix.** The payee of such a transfer is not looked at. Its expiry is decided by the next command that uses it. The recorded book fails with the old model, and passes with the new.

**Test.** `TestARefusalShowsNothingOfItsPayee` has that history, and three beside it that stay illegal. In one, a read finds the payer expired before the payee has its credit.
