# `upgrade` calls a renaming in the bank unsafe

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** An operator is renamed, and the edit accepted. The check ends with `no condition of this CASE is true`.

**Cause.** The library's checks are written for its sample machine, and the mixed model ran them with the user's. Searched one by one at an effort of 0.003, six failed with the bank:
four in that `CASE`, `once.cfg` by `TablesFollowTheLog`, and `backoff.cfg` by `LullsHeal`.

**Fix.** A check that is `sampled` uses the sample in both versions, as in `build`, and is left out if the library has not changed. The others use the design's own machine.
Both libraries get the new version's sample, and only the checks and properties that both have, since a later one may describe a bug of the earlier library.

**What else was weighed.** The first guess was to keep the library's ops from the specification. That could not have mended the last two.

**Cost.** An edit of a machine is searched in two configurations, in place of about ninety. They get the whole effort if the library is unchanged.

**Test.** `TestAMachineIsJudgedOnlyByChecksThatHoldOfIt`, which also has a change of the bank that must be found unsafe.

The tester's script failed once more after that: the bank had gained a waiver that named `Free`, so the renamed design did not build. [The bank needs none now](the-banks-replicas-differ-in-an-upgrade.md).
