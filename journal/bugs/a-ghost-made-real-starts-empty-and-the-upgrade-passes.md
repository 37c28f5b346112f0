# A ghost that is made real starts empty, and the upgrade passes

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** The ghost `paid` becomes a variable with which the server replies. After payments of 2 and 1 it says 1.

**Cause.** The mixed model shared the two variables of that name, so the value came through, though no node had it.

**Fix.** A ghost that becomes a stored variable has no mixed model, unless a migration makes it. That also holds for `@ghost` in an archetype, which had the same fault.

**Test.** `TestWhatOnlyTheModelHasKeptCannotBeUsed`.
