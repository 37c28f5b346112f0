# `down` said that a stopped cluster still ran, if another cluster had its ports

**Found by** an independent tester (a model), before any release had it. `down` exited with 3 for a stopped folder of the previous release, and named a copy that did not exist.

**Cause.** Hosts of earlier releases do not lock their witnesses, so anything that listened at a host's admin address was taken for that host.

**Fix.** The tool asks the listener, with the cluster's id and no credential. A host of another cluster says so, in the previous release as in this one, and is then passed over.

**Not covered.** A listener that does not say so is still taken for the host: a program that is not instep, or another cluster if either has TLS between its hosts. The tool then refuses, and changes nothing.

**Test.** `TestAnotherClusterOnAnEarlierReleasesPortsIsNotTakenForIt` in `ops/cluster`.

**Cost.** One request to each such listener, and up to 2 s if it is silent.
