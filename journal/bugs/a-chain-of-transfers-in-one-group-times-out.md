# A chain of transfers within one group times out at the proxy

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** With no fault, redis-py sent 300 or 1,000 transfers, each followed by a `GET` of its payee. With both accounts in one group, 5 of 5 pipelines failed at 0.8 s: 34 to 734 transfers got `outcome unknown`, and went on running for seconds. With the payee in another group, 5 of 5 had no error, and took up to 3.2 s.

**Cause.** [Each reply renews the time](a-payees-order-fails-short-pipelines.md) only of commands that the proxy holds, which it does only for a payee in another group. Within a group they all go to the node at once, which holds them, and their deadlines stand. The manual promises the renewal in any group.

**Fix.** The proxy holds a command behind a transfer to its key within a group too.

**A first version** also held a transfer behind the commands for its payee there. An independent tester (a model) found that 1,500 pairs of `SETNX` and a transfer then took 2.8 s, and 111 to 1,001 commands failed, in six runs of six.
With that tester's narrower rule they take 0.33 to 0.36 s, against 0.26 to 0.35 without any fix, and none fails.

**Not chosen.** Renewing the time of commands that are at a node. The proxy resends a write with an id for as long as it waits, and that must end well within the id's lifetime.

**Tests.** `TestAChainOfTransfersWithinAGroupDoesNotExpireWhileItIsAnswered`, `TestATransferDoesNotWaitForItsPayeesCommandsWithinAGroup` and `TestTransfersWithinAGroupLeaveTogetherUnlessOneWaitsForAPayee`.

**Cost.** Within a group too, the connection's later commands now wait in the proxy, and one that a stalled group holds fails after half of `--timeout`.
With the first version, on a busy machine, 1,000 random transfers among 10,000 accounts of one group took 0.33 to 0.69 s, and before 0.25 to 0.43. Among 10 accounts they took 2.2 to 3.8 s, and before 478 to 912 timed out.
That is three or four runs of each. In one more round, while the disk was overloaded, most timed out with the fix and without it.
