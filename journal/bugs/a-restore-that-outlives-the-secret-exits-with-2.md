# A restore that outlives the secret exits with 2

**Open.** No data is lost. No fix has been tried.

**Found by** an independent tester (a model) of the operators' tools, on real clusters.

**How it shows.** A restore runs in a folder that is no machine's. A machine dies, and a repair or `resize --remove` renews the secret. The restore exits with 2: `only instep restore may send this, from a folder with the cluster's secret`.
That code says that nothing was loaded. But a third of the keys were, and no group serves until the same command is run again, which works.

The restore was paused meanwhile, in place of a file that takes longer than `repair_after`. Without a repair it ends with 0, and so it does in a machine's folder.

**Cause.** It does not fetch the new secret when it connects again, and `connect` passes over the refused login, as for an earlier release. `send` then takes the refusal of the load for final.
Any other refusal after the claim gives exit code 2 as well.

**Test.** `TestARestoreThatOutlivesTheSecretAsksToBeRunAgain` is expected to fail.
