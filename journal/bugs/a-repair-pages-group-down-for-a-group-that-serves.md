# After a repair, the rules paged that a healthy group was down

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** `InstepGroupDown` fired for a group whose leader was on the host that a repair had started.

**Cause.** That host has a new admin address, and the rules took what was not scraped for missing.

**Fix.** Hosts export how many nodes of each group they reach. If fewer are scraped, `InstepHostNotScraped` raises a ticket. The group then pages as down only if no node knows a leader, and not for having no node to spare.

**Test.** The last one in `ops/alerts_test.yml`.

**Cost.** One more series for each node.
