# A changed `lifetime`, or order `old_disks`, is no edit

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A command gains a `lifetime`, and a strict cluster takes it without an id after a checked upgrade.

**Cause.** The fields of commands and orders that were compared were listed by hand.

**Fix.** All fields are compared, by reflection. The further ones count only where they are set, so the ids of earlier waivers stay.

**Test.** `TestAllThatAPortDeclaresIsCompared`.
