# An abandoned repair later removed a healthy machine

**Found by** an independent tester (a model) of the fixes after 0.5.0. It came with [the votes](one-cut-link-makes-two-rival-repairs.md).

**How it showed.** A repair of m3 lost its power between its vote and its announcement. m3 came back. Much later m1 died, and `resize --remove m1` first took m3's node away, which stopped the group.

**Cause.** A proposer carried any accepted change through, and a vote never lapsed.

**Fix.** A vote that gives up the data of a host which answers again is withdrawn (`cluster/withdraw.go`). Under a promised ballot, every machine takes a later revision. That shows that none has the change, and fences an announcement that is on its way. The voters then accept an empty change.
A supervisor whose machine has such a vote sees to that, so it normally happens within 30 s of the return. If a machine is silent by then, it may have the change, so commands that move nodes exit with 3 and ask for it or for `replace`. The group goes on serving.

**Dropped.** Carrying the vote out as soon as the machines run again: that stops the group too, if the repairer is still dead.

**Test.** `TestAnAbandonedRepairRemovesNoMachineThatIsBack`.

**Cost.** Each supervisor reads `vote.json` every 3 s.
