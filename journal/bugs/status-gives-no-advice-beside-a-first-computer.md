# `status` gave no advice beside a host's first computer

It cost no data. **Found by** [an independent tester](../testing-seals-and-settings.md) (a model), in two runs of two.

**How it showed.** One host of five had run on a second computer, where it was trusted, and its first came back with its disk and memory. Two other machines were dead.
The groups rightly did not serve, and `status` named the dead machines. But it showed the first computer's nodes as `sure=true`, and lacked the line that says what would open the groups.

**Cause.** It counted three sure nodes as a majority, and did not know that two of them refused the third.

**Fix.** A host reports its own life, and the last that it has refused of each peer. Where those match, `status` does not count the host's nodes, and says what to do with it.
It compares names, since a flag would go on blaming a host that has been mended.

**The first advice lost writes,** as a second tester (a model) found in two runs of two, before any release. It was to reboot the first computer, after which peers no longer know that its disk is old.
With `old_disks = 0`, it then made a majority with two stale nodes. With 1 and 2, the group stayed down.
So `status` now names the other computer first. It advises an empty disk once the groups serve, and a reboot only if they stay down with no host absent. The others then make no quorum without it, so all are heard.

The search for refusals also compared each report with every other: 0.4 s for 8,000 made-up reports, and 9.6 s for 32,000. One pass takes under 1 ms.

**Tests.** `TestStatusAdvisesBesideAFirstComputer` and `TestTheAdviceForAFirstComputerLosesNoWrite`, in the audit.
