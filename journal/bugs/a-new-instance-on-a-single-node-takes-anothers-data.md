# A new instance on a single node takes another's data

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** The till `chf` is added beside `eur` and `usd`, and each gets the cash of the next.

**Cause.** The instances of one node are named by their rank, and data is converted by those names.

**Fix.** `upgrade` and `up` refuse, also with `--unchecked`, a change that moves an id to another rank on a node that stores data.

**Cost.** A new id must come after all others.

**Test.** `TestAChangeKeepsEachInstanceOfASingleNodeWithItsData`.
