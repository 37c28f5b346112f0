# After a resize, `SCAN` and `DBSIZE` by an older map skipped groups

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** The three masters of the old map counted 439 of 600 keys, with no error.

**Cause.** A host's address stood for the groups whose first node it held at the time. A move made those fewer.

**Fix.** A host that has lost a first node, as the table's forks show, refuses both commands for good, and new maps name nodes in its place. It goes on serving keys.

**Not chosen.** Leaving each group with its first home keeps the hosts' addresses, but hosts of 0.5.0 count by the other rule, so a resized cluster would miscount during its upgrade. A new port for the host would leave go-redis dialling a dead address.

**Cost.** After such a resize, a direct library needs a connection for each group where it had one for each host. Its throughput was not measured. The proxy is not affected.

**Test.** `TestAHostThatHasLostAHomeGroupNeitherCountsNorIsNamed`.
