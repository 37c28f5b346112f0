# The library's gate found a planted stalled snapshot by luck

**Found by** CI, after the library had gained two variables.

**How it showed.** `TestEveryPlantIsCaught` failed: the 200 walks of `transfer.cfg` no longer met the plant `snapshot-that-waited-never-goes-on`.

**Cause.** Any change of the library deals the walks anew, and few reach that mistake. The first was now the 447th.

**Fix.** The gate takes 1,000 walks of that configuration. The test and the seed are the same. No other seed was tried, so a later change can still need more.

**Cost.** About six more minutes of processor time when the library is stamped.
