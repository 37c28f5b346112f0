# One overlooked record voids a migration's field

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** The manual's migration is followed, but one record is still built without the new field. `upgrade` exits with 0, and the replicas' logs differ.

**Cause.** A stored record takes the nearest shape, which is its old one if the design has both.

**Fix.** A change is refused, also with `--unchecked`, if a stored variable or a link has two shapes in one place that differ only in the new migrations' fields. The message names the record.

**Test.** `TestANewFieldMustBeInEveryRecordOfItsKind`.
