# Tests on a busy machine

One run of CI, at a load average of 300, led to six changes. Three failures came from timing, and three from expectations that were out of date.

## Causes

These are the author's findings. The check below did not reproduce the failures.

| Commit | Cause | Change |
| --- | --- | --- |
| 6fd9b821 | `chaos` passed a design that drops the requests of a third of its connections. Probably all three clients sat in a timeout of 1.5 s through the calm of 1 s. | The calm lasts 2.5 s. |
| 92283339 | `status` took about 4.5 s, so the upgrade's test killed its machine after the upgrade had ended. | It asks `CLUSTER SLOTS` for the leader. |
| daf26b8d | No backup of the bank had messages under way. On 2 starved cores, 19 in a row had none. Two such backups were restored, and conserved money. | 48 payers in place of 4. About 70% then have some. |
| a31ac241 | `rotate certificate` [finishes without a dead machine](absent-machines.md) since ed4bbc4e. | The test expects 0 in place of 3. |
| 914bcf64 | The manual's first `trust` exited with 3, since the other group could not say what it had sent and run. | One command names both groups' nodes. |
| 5478a31a | The store's long methods are no longer the same ones. | The list has five names in place of nine. |

## An independent check

A model that wrote none of the changes read them. None weakens an assertion, and it found no lost data or wrong answer behind any.

**The calm: stricter about drops.** This was a false pass, and the fix is in the product. The test is unchanged. The calm begins where it did, so more requests are owed an answer.
The cause fits the code: a client changes its connection once in 40 requests, so it soon meets one that is dropped, and spends most of its time waiting.
A drop still counts only if another request overtakes it, so a machine that stalls through the calm can still give a pass.
The store also gets 1.5 s more before the final read, and in which to answer each command once. The test passed three runs of three, on 4 cores at a load average of about 170. The old calm was not run beside it.

**The upgrade: as strict.** The kill has the same trigger, and the exit codes and messages are the same. The test no longer takes a node's id for its host's.
It still races with the upgrade, and fails if it loses. As before, nothing asserts that the victim was leading and still old. One node's map can be stale, so that may now be untrue a little more often.
Why `status` took 4.5 s is not known, and this test no longer meets that.

**The bank: as strict.** It still needs a backup with more than one message, and the sums and verdicts of both clusters. The workload changed, to one that reaches that state more often.
A tool that saved no messages would still fail. As before, backups with fewer than two are not restored, so a tool that only sometimes left them all out would pass.
Against that there are just the two restores above, and [those of the store](testing-backups-of-transfers.md). Restoring one of the rejected backups too would test it.

**The certificate: as strict.** The manual promises 0, and one machine of three is a minority. The `replace` that was refused before the rotation must still succeed after it.
Other tests hold `rotate finish` to 3, and a rotation with one machine of two away. This one does not look for the absent machine's name in the output.

**`trust`: the manual was wrong, and one path lost its test.** Exit code 3 is right for messages that were not compared, and one command does compare them. But:

- The manual no longer runs `trust` for one group after another, and no test looks for the doubt that messages "could not be compared".
- [Repairing](../docs/repairing.md#recover-a-lost-majority) says to run `trust` again if it exits with 3. That fits an unconfirmed run. For messages in doubt, [only the first run can make the list](../docs/replication.md), and the table does not say to keep it.

**The long methods: as strict.** The limit is still 250 lines, and fewer methods are excused. A run gave the listed lengths: 1,710, 582 twice and 297 twice. The fault remains a known issue.
The list bounds no excused method's length, and it has not been shown that these five have the old cause.

## The judge hardly reached a transfer

The next whole run failed once more, for another reason: `judge` exited with 3, since none of its 387 answered transfers had succeeded.
In six more runs, 13 of 822 did. Over half named one account twice, and most others found no money or no counter. Each run went on until it had two, or gave up.

A run already ended with each write after each write, on a new key. That left out writes with an id. They now follow each plain write too, and a second key is the tag's other one.
Three runs then had 12, 13 and 13 transfers that succeeded. The test was not changed, and this fix was not part of the review above.

**What remains.** Those pairs come after the faults. During them, about one random transfer in 60 succeeds, and always within one slot. So `chaos` and `judge` say little about transfers: the audit and `load --transfers` do that work. Both later got [`--transfers`](judging-transfers.md).

**Read by a model that did not write it: no check is eased.** The shared id is safe, since an id belongs to its key. Forms that wrap a write still get no pair, and the bank's paired `TRANSFER` now stays in one slot, so only its random ones cross groups.

## A last write in five shadows

In that run `TestReusedSegments` found its last acknowledged write in no segment, so it had nothing to damage. All five hosts had the write in `shadow-0`, where every second small flush goes. Nothing was lost.
The test now writes until a segment holds its last write, and damages that one as before.

**Read by a model that did not write it: as strict about damage.** The nine edits, their verdicts and the faults are unchanged, and the damaged write is still the last acknowledged.
It is looser in one respect: up to 19 earlier marks may be in no segment, and nothing checks that a shadow has them. The old demand was wrong after a kill, but right after a clean stop, which removes the shadows.

## A new field that some commands lacked

A third run failed the same upgrade's test in a third way: `verify` found `LastCommitsAgree` false. I first suspected the checker's reading of mixed versions. It was right.
The test adds `expires` to each command, and had missed two places that messages between groups brought. The new design then had commands with the field and without it, so converted entries stayed without, and replicas' logs differed in that.
It showed only if the store was idle as the last old node stopped. An idle cluster showed it in six runs of six. The manual's example missed more places still. Both now change every module, and the manual states the rule. Two of those idle runs were repeated, and passed. No second reader has checked this change.

## The audit beside the compilers

One audit was run beside CI's first stage, at a load average of 240, and cut off after ten minutes. Seven tests had failed by then, none with a wrong answer.
Plain starts took 15 to 29 s, most likely since flushes waited behind the compilers' writes. Four tests of seals timed out: a host flushes for each peer's notice in turn, under one lock, and meanwhile does not answer `status`.
Two had slow answers, with gaps in one's live verdict and a history that could not be judged in the other. One ran out of ports. CI runs the audit alone, after a `sync`.
