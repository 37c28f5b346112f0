# A backup in euros was restored as cents

Found by an independent tester (a model).

**How it showed.** A backup from before a migration was restored into the design after it, with exit code 0, and 25 euros became 25 cents.

**Cause.** The file did not say which migrations its data had had.

**Fix.** Its header lists those with `forward` or `drop`, and `restore` refuses a design with others. It cannot convert: rules work on variables, and a file has only pairs.
Both commands also exit with 3 if hosts differ in their migrations, or if those change meanwhile.

**Tests.** `TestABackupGoesOnlyIntoADesignWithItsMigrations` and `TestABackupDuringAMigrationIsNotKept`.

**What is left.** A file of an earlier release names none, and nothing in it shows which it had. It must still load, so `restore` takes it as it takes an import, and says so.

**Cost.** One more optional field in the header, which earlier releases ignore, and two rounds of status.
