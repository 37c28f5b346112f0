# A folder that watches a repair keeps the ended secret

**Found by** an independent tester (a model) of the fix that renews the secret after a repair.

**How it shows.** `status` runs in a loop during a repair. Afterwards, with one machine down, `rotate password` from that folder exits with 3, since a machine that has left "could fetch the new credentials". No machine takes that secret.

**Cause.** The folder fetches the secrets between the renewal's two stages, gets both, and asks again only for a later one. By reading, a machine that is given this file would take the ended secret again.

The same mistake had a worse side, which a review found. A renewal changes the folder first. If it failed in its last stage, the folder took the old secret for ended, and `rotate password` went ahead while the hosts still accepted it.

**Fix.** Hosts report the age of their oldest secret. `rotate` and `resize` go by those reports, and not by the folder. Whoever reads a report drops its own older secrets, so a machine that has missed the last stage does too. A host that starts drops those that its machine's kept copy has ended.

**Dropped.** Giving a folder only the secret that is shown. It would then always be a stage ahead of the hosts.

**Cost.** One more round of reports before a rotation, in a cluster that a machine has left.

**Tests.** `TestAFolderThatHasMissedTheEndOfASecretDropsItAndRotates`, `TestAFolderThatAloneHasEndedASecretDoesNotRotate`, `TestAFileWithAnEndedSecretDoesNotBringItBack`.
