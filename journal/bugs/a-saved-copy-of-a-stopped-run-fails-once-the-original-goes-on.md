# A saved copy of a run failed once its original had gone on

**Found by** an independent tester (a model) of the checker.

**How it showed.** `verify` of an unchanged copy said that its witness shows more bytes.

**Cause.** Witnesses are found by the cluster's id, so all copies on a machine share them.

**Fix.** `verify` and `verify --serve` read a host's witness and tail only in the folder that the host would start in, by the hosts' own rule. A copy of a running cluster now ends as after a power cut.

**Test.** `TestASavedCopyIsNotHeldAgainstItsOriginalsWitness`.
