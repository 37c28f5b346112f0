# After a `trust` of old disks, a forgotten settle confirmed a new transfer

**Found by** an independent tester (a model) of the fixes.

**How it showed.** `trust` took a payer's group back to disks of release 0.5.0, and one of its nodes stayed away. A new transfer to a group that was down got `OK`.

**Cause.** A level rises only once every node has reported it. So the group stayed at 48, where [any settle counts](a-forgotten-settle-counts-for-another-transfer.md), and tokens begin at 0 in each lock.

**Fix.** What replicas compute at level 48 cannot change, but what a leader logs can. A leader of a group that has ever been trusted refuses the locking commands while only silent nodes keep it below level 56 (`AwaitsFixes` in Upgrade.tla).
The reply is `ERR outcome unknown` with the reason, since an earlier attempt may have run.

A transfer that is open on the old disks has such a token too, and its repeat waits for it. So at level 56, in a group that has been trusted, a settle without a voucher tells its client `ERR outcome unknown`. The next repeat reads the id's own row.

| Option, judged on paper | Why not |
| --- | --- |
| Refuse in any trusted group below level 56 | A group that was trusted long ago would take no transfers for a whole rolling upgrade. |
| Let `trust` raise the level for absent nodes | One that came back with release 0.5.0 would stop. A transfer could also come before the entry that raises it. |
| Hold the letters instead | The new transfer would still lack a voucher when they run. |

**Tests.** The scene `old-disks` got `+OK` without the refusal. `TestTheCornersOfIdsAndTransfers` has the open transfer, and `tour-fixes.cfg` takes the split through the new code.

**Cost.** Such a group takes no transfers, even within a slot, until each of its nodes answers. In an upgrade from 0.5.0, a group that was once trusted also refuses them until a new leader has had a report from an old node, and while its last old node is down if the leader has had none.

**What is left.** While a node of 0.5.0 runs in the group, or `upgrade --reverse` holds it at level 48, it does what that release does. At level 48 a forgotten settle still debits its payer, even below 0, which `backup --audit` lists.
