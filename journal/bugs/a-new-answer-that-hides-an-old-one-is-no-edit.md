# A new answer that hides an old one is no edit

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** An answer is put before the one for a refusal. A payment that got `NOFUNDS` then gets `OK`.

**Cause.** Answers were compared by their `when`, and only those that both versions had.

**Fix.** Each port's answers are also compared as a list, in order. One is left out only if it asks for a string that one version's replies cannot have.

**Cost.** Most new answers of a port need acceptance. Those of a new command itself do not.

**Test.** `TestAllThatAPortDeclaresIsCompared`.
