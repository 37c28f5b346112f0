# Replaced machines that return as a majority confirm writes

**Open, and no fix is possible.** Found while mending [`trust` on an earlier store](trust-loses-writes-on-an-earlier-store.md).

**How it shows.** Two machines of three are silent, and are replaced. `replace` exits with 3, and says to keep them off. They return with their memory, elect a leader, and confirm writes that the new machines never see.

**Why no rule helps.** Compare two runs in which m2 and m3 are stopped, and later start while they cannot reach m1. In the first, m1 has died. In the second, it has replaced them.
The two have the same disks and memories in both, and get the same packets. They must serve in the first, which is what replication is for. So they serve in the second.

| Way out | Why not |
| --- | --- |
| `replace` refuses a majority | A group that has really lost two machines could never be opened. |
| A lease that the old machines must renew | They are a majority, and would renew it for each other. If it needed m1, the death of one machine would stop the group. |
| A new secret or password | The old machines keep the earlier one, and so may their clients. |

**What is done.** The others refuse their links, and an old machine that reaches one of them stops. After a power cut they are unsure, and by default wait for all.

**Test.** `TestReplacedMachinesThatReturnAsAMajorityConfirmNothing` in `e2e/resize` is expected to fail.
