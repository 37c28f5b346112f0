# Checking transfers, ids and expiry from outside

**Problem.** The audit's model had three keys of one slot, and no time. A transfer spans groups, an id joins several attempts, and a deadline is known to a client only roughly. The list of promises had 404 entries, and nothing said which were checked.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Strict serializability | Porcupine on *books* of four keys in any groups, each used for 120 commands. With one object, that is linearizability. | A graph of dependencies: counters do not say which writes a read has seen. Totals alone: no command reads two groups. |
| Attempts with one id | One command, from the first attempt that may have run to the first result. The other replies are compared with that. | Ids in the model's state, where each lost attempt stays open. |
| Deadlines | An interval in the model's state, which `PTTL` and each read narrow. The clients' clock and `TIME` bound the time of each command. | A fixed margin around each deadline, which hides a key that returns within it. |
| Wrong clocks | Editing a running host's vDSO, and reading the result in an HTTP date | A setting in the product, or another build. Linux's time namespaces leave the time of day alone. |
| Transfers in a backup | Restoring it, and comparing each balance with `FCALL outcome` | Reading it as one command of a book. A restore ends open transfers, and need not order them as the live cluster did. |
| Thin links | `htb` and a short queue on the loopback of a new network namespace | `netem`, which the kernel lacked |

## Planted mistakes

| Planted in the product | Result |
| --- | --- |
| An id lasts 80% of its lifetime | `TestIdsLast` fails. |
| A leader trusts its own clock whenever that is ahead | `TestWrongClocks` fails, with 1,398 findings. |
| `GET` does not wait for a locked payer | **`TestTransfers` passed at first,** on 46 books: random clients seldom read both ends between a credit and its settlement. Now a second connection watches one end until it changes, and then uses the other. 10 of 32 books then fail. |
| A backup drops the first open parcel between each two groups | `TestBackupsOfTransfers` fails: the restored payers stay locked. |

## What it found

- A pipeline's command could pass a transfer to another slot of the same group: a transfer from the payee got `NOFUNDS` just behind the one that funded it. To hold the connection would end pipelining, so the promise of order now excepts transfers.
- While a payee's group was down, one client's retries held up all the proxy's clients of the payer's group. `TestAPayeeThatIsDown` shows it.
- After about 470,000 transfers and a kill, a node took 18 s of CPU to replay 48 MB of log. Checkpoints go by bytes, and come no oftener than every 64 MiB. At a load average of 200 on 32 cores that took over the audit's minute, and two of three long runs of `TestTransfers` failed so.

## Four tests that their authors had changed

A model that wrote neither version compared each with release 0.4.0's, or with its first form.

| Test | As strict? |
| --- | --- |
| The flipped bits of the log | On wrong data, yes, and the new sweep of every byte is stricter. On mending, no: a flip in the last page had to leave the host `intact`, and now only if the shadow has that byte. With the old clause, a flip at 8,398 boots `unknown`. [That is the price of one write](one-write.md#what-follows-from-it). Two of the tests had also stopped keeping the tail, and now try each flip with it and without. |
| `strict_writes` and a reversal, in `TestRollingFromLastRelease` | No. It required a refusal, and then only two exit codes of 0. It now also requires that the cluster serves, and still refuses a write without an id. No test reached the refusal in `requireKnownSettings` any more. |
| A library that loses its route | It is narrower: its client now answers no probe, so only a route that is lost at once must be noticed. The rest, which it met by chance, is [a known issue](bugs/a-route-lost-while-idle.md) with a test. |
| A group of hollow nodes | Yes. Only the way to that state has changed, and not the checks. As before, any error of `trust` counts as the known issue, even a slow machine's timeout. |

Three tests were then added for what had been lost.

| Test | Planted faults, each of which fails it | Not restored |
| --- | --- | --- |
| `TestEveryFlipInALastPageThatIsNotBareIsMended` | A shadow lacks the start of its page, in a flush of two writes or of one. The test that it adds to passes both, since it asks the shadow what to expect. | Rot in a bare page is noticed, and not mended. |
| `TestNoUpgradeGoesToAStoredProgramThatDoesNotKnowStrictWrites` | The refusal is ignored. The hosts' own settings are. | The old program is a stand-in, and not release 0.4.0. |
| `TestAClientThatHasAnsweredAProbeIsMissedIfItLosesItsRouteAfterItsNextRequest` | A leader probes only after its first pause. It ignores the answer. | A route that is lost after the probe's answer, which is the known issue. |

## The promises before 0.5.0

A model that wrote none of the code ran `scripts/promises` on `f8ba874a`, with 32 cores at a low priority. CI ran beside it, at a load average of up to 305. **The run was cut short** after 21 minutes.
The 96 tests that ended checked 2,976,167 answers. None failed, but for the two known issues.

| Result | Count | Promises |
| --- | --- | --- |
| Held | 75 | All but those below |
| Broken | 2 | 46 [lost an acknowledged write](bugs/two-old-seals-undo-a-trust.md). In 47 the group [served with the first computer](bugs/peers-with-full-disks-forget-a-computer.md). |
| Not judged: cut off | 11 | 13, 14, 19 to 23, 53, 60, 66 and 67 |
| Not judged: a part was skipped | 1 | 18 passed without node-redis, which CI does not install either. |
| Not judged: no test | 6 | 32, 39, 61, 63, 84 and 94 |

The long forms of `TestThreeWithTLS`, `TestBusyModes`, `TestTransfers`, `TestSlowDisk`, `TestThinLinks` and `TestResize` were stopped after three minutes, and left no output. So no promise of timing was judged.
The short forms of `TestThreeWithTLS` and `TestTransfers` passed.

The script has still never run whole. `TestUpgrade` and `TestRollingFromLastRelease` are not parallel, and hold up the rest of the audit: here for 435 and 476 s, beside CI.
So the other short tests and the long ones each got a command of their own, and the counts come from the three commands' logs, by the script's rules. No failure was run again.

The eleven that were cut off were then run on `81345204`, by a model that had written some of the code, at a load average of 28 to 69. That checked 3,409,400 more answers. Nine held, with their timing.
66 and 67 are broken, by [a false failure of `verify`](bugs/a-removed-machines-letter-is-called-unsent.md). So of 95 promises, 84 are held, 4 broken and 7 not judged.

## The promises after the last fixes for 0.5.0

A model that wrote none of the code ran `scripts/promises` on `28137286`, with 32 cores, Valkey and all three client libraries. Every named test ran once, and no failure was run again.
One command took 21 minutes for 93 promises. Promises 78 and 79 each had their own, of 5 and 7 minutes. The machine was shared, at a load average of up to 272, and of about 200 during the tests of timing.

The tests that reached their end checked 6,182,361 answers. The script counts 254,880 more, from the two tests that failed before they judged theirs.

| Result | Count | Promises |
| --- | --- | --- |
| Held | 88 | All but those below |
| Broken | 5 | 39, 46, 60, 66 and 67 |
| Not judged: no test | 2 | 84 and 94 |

| Broken | What happened |
| --- | --- |
| 39 | As is [known](bugs/ioredis-waits-for-a-paused-leader.md), ioredis found a paused leader's successor after 1.5 s. redis-py took at most 0.4 s. So did node-redis, which is tried only with kills. |
| 46 | As is [known](bugs/two-old-seals-undo-a-trust.md), an acknowledged write was lost. |
| 60 | New: a wiped follower [had not caught up over 10 Mbit/s after a minute](bugs/a-wiped-follower-is-slow-on-a-thin-link.md). That was the second of the test's six faults, and its answers were not judged. |
| 66, 67 | Two resizes ended, each after its first run was killed. Then the test [took a group's majority](bugs/the-audit-of-resize-can-take-a-majority.md): with one machine dead, it cut the power of a third 0.2 s before a second had booted. `resize` rightly refused. So the answers and the removal of a dead machine were not judged. |
