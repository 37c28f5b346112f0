# A host's first computer could count again

**Found by** following up the limits that [an earlier fix](seals-let-an-old-disk-count.md) had left. No release had lives or seals.

| What came before | Without the fix | Cause | Fix |
| --- | --- | --- | --- |
| In a group of three, the second computer met only the leader. | An acknowledged write was lost. | Only a peer that had met a life knew of it. | Peers pass on which lives have ended, on their links and ahead of all later messages. |
| All peers lost power. | The first computer was let in. | Lives were in memory, or in a seal. | A goroutine flushes them to `run/`, so no handshake waits for a disk. |
| The disk was too full for `.lives`. | Acknowledged writes were lost. | Each start drew a new life, and kept its witness armed. | A witness of another life than the data's is disarmed. |
| Nodes moved, and a host went back to its seal. | Not shown on real hosts | Former referees hear of no later start. | A seal has a digest of who holds its groups' nodes, and a referee with another does not vouch. |

A list of lives in order became a set in which each has ended or not. Two sets merge in any order, so the rules for joining lists are gone, and seals and referees' answers carry no lives.

**Cost.** One small frame for each common peer when a link opens, and one flush in the background for each new life. Neither was timed.
A host whose disk stays too full is unsure after each restart, until it has caught up. So is one whose groups have changed between its clean stop and its reboot.

**Mended later.** [Peers whose disks are all full](peers-with-full-disks-forget-a-computer.md).

**Tests.** `elsewhere_test.go` in the audit has the first three rows, and `seal_test.go` in `freshness` the last.
