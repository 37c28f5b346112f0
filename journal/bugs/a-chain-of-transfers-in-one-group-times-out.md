# A chain of transfers within one group times out at the proxy

**Found by** an independent tester (a model) of the clients, on a real cluster.

**How it showed.** With no fault, redis-py sent 300 or 1,000 transfers, each followed by a `GET` of its payee. With both accounts in one group, 5 of 5 pipelines failed at 0.8 s: 34 to 734 transfers got `outcome unknown`, and went on running for seconds. With the payee in another group, 5 of 5 had no error, and took up to 3.2 s.

**Cause.** [Each reply renews the time](a-payees-order-fails-short-pipelines.md) only of commands that the proxy holds, which it does only for a payee in another group. Within a group they all go to the node at once, which holds them, and their deadlines stand. The manual promises the renewal in any group.

**Still open.** Send shorter chains, or raise `--timeout`.

**Test.** `TestAChainOfTransfersWithinAGroupDoesNotExpireWhileItIsAnswered` is expected to fail.
