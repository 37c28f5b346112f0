# `status` said "lost tails" after a kill that lost nothing

**Found by** following a lead, on three loopback machines with three groups. `status` was asked a few times a second during nine kills and stops.

**How it showed.** After a kill, the verdict so far had up to three lost tails. They stayed for about a second after every node ran again, and once for 13 s on busy cores. Then they went, and `verify` passed with none.

**Cause.** A checker reports what is lost if a silent host stays so, and `status` gave that the same words as a real loss.

**Fix.** The line counts those apart, as "nodes whose last events the checker has not heard". `status --json` has `lost_tails_unconfirmed`.
`lost_tails` and its metric still include them. A machine that is gone for good is only ever silent, and its pass must not seem to cover what nobody has judged.

**Test.** `TestASilentHostsTailIsNotCalledLost`.

**Not seen.** The lead also named a passing `fail`. Two such runs, one with 3,225 transfers, gave no `fail` or gap in 365 answers. That does not rule out a rare one.
