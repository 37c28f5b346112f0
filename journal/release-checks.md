# Checking a release from outside

## The fixture holds no binary

Later releases must open this one's data. A changed design normally takes over through the old binary, which first
settles the log, so the obvious fixture was a whole cluster folder. That would have put a binary for one architecture
in the repository for each release. A clean stop already leaves only checkpoints to read, so `up` now skips the old
binary if it is missing, and the fixture is a stopped cluster without one: 83 KB when first made.
The price is that no test replays an old release's unsettled log tail with a new runtime.

## A host that died under chaos, and a wrong guess

In the first whole run of the tests, the chaos test with TLS failed: after all hosts of a group were killed and started, most
stayed down. The test deleted their logs. My guess was that a test in another process had taken the ports while they were free, and I
wrote `porttest`, which holds a guard port for each run. The test failed in the same way twice more.

With the logs kept, they ended in a dump of all goroutines, with TLS handshakes among them. A handshake is an
`iter.Pull` coroutine, and Go requires that it is resumed with the thread locked as it was when it began. Hosts dialled while
opening, and the pacer locked the thread afterwards. With the lock taken before opening, the unchanged test passed.
`porttest` stayed: it replaced four ways of choosing ports, and the race that it closes is possible, though it was not seen.

## The demo on a full disk

Installed from a git URL, the demo once ended with `demo: fail`, after 14 gaps. Hosts delete their older segments when a disk
is nearly full, and other work was filling that one. A 6 GiB tmpfs with 5,850 MiB taken gave the same gaps. Deleting is right for a
store, so the demo now says `incomplete` and names the cause.

## The audit of 0.3.0

The long form ran once on `0555625`, in up to four processes on one machine of 32 cores, at a load average of 15 to 80.
The first tests and the last two ran beside other work, at up to 230. No test failed, and none was run again. Clients recorded 24.7 million operations through 849 faults.

| Promise | Evidence | Result |
| --- | --- | --- |
| No acknowledged write is lost | Every receipt was read back. `TestFaults` alone had 114 faults and a million receipts. | Held |
| Linearizable, and nothing without a majority | Every cell got a verdict. 31,000 requests went to nodes that had no sure majority. | Held |
| A recording passes, or names what is wrong or lost | Every verdict fitted its faults. Each of 286 damaged recordings failed. | Held |
| Splitting changes no history | Both builds fitted one model: 36 faults, 553,000 operations. That shows only that neither does anything illegal. | Held |
| An old or empty disk counts for nothing | The disk faults of `TestFaults` and `TestThreeWithTLS` | Held |
| Failover | Of 90, half took under 0.13 s, and the longest 1.09 s. The longest wait for an answer in those tests was 1.88 s. | Held |
| Release 0.2.0's clusters open whole | Eight clusters, 32 faults, 289,000 operations | Held |

Two later changes were audited in part, and nothing failed. The tests of lost machines ran again on `a66afc2`, with 31 faults and 2.1 million operations.
A round of `TestFaults` and the tests of pipelines, busy hosts and slow links ran on `3753b1a`, with 134 faults and 5.9 million.

### A follower that never caught up

The audit's relays had never delayed anything. The first run with 4 ms each way stopped a group for the whole minute, although three intact nodes were connected.
One was a deposed leader with entries to overwrite. It refused each attempt to catch it up, and also the heartbeat behind it, and the two refusals named different indices.
The leader read both in one turn and believed the later, so it repeated the same attempt for ever. Now [the first answer counts](long-outages.md).

The model's checks could not see it, since no answer was wrong. `status` called the node a sure follower, and the audit had never looked at its lag. A long run now does.
My first direct test passed without the fix, probably because it wrote so much that the leader sent a snapshot. With 800 KB it fails.

With every flush delayed by 700 ms, no leader is ever elected, because a candidate's timer is shorter than the flushes that it needs. That remains. With 130 ms, 32 faults broke nothing.

### Tests that others had changed

| Test | Finding |
| --- | --- |
| `killInTurn`, and its clients' backoff | It no longer requires a rate, which was never promised. The counts and the assertions on safety are the same. |
| A refused receipt that is sent again | The old judge was wrong. The new one excuses a refusal only if another attempt has the same key and value. |
| `TestRottenCheckpoints` | The same damage and assertions. The log now loses its start without a checker. |
| The plots `HandsOver` and `HollowHeir` | They had lost the heartbeat during a handover, without need. They have it again. |
| `TestLostMachines`, `TestVerdictWithMachineDown` | They were weaker than the product now needs. A long run requires an exact pass again. |

### A short run on a starved machine

It failed for reasons of timing: a connection that took a second, a login that took four, a load of three seconds with no answer, and a search of over a minute.
A short run now waits longer for those, and a long run judges them as before.

The search was slow because each read that waits through a stall doubles it. It now takes a fitting read at once, which changes no verdict.
Of nine slow cells, seven became 13 to over 1,000 times faster, and the two searches agreed on all 7,100 edited histories that both decided.

The short form then passed on 8 cores at a load average of 150, and on 32 at 310. On 4 cores with all its clusters at once it fails:
the relays stall for up to 3 s, and many clusters elect nobody within the minute.

## Upgrading 0.4.0 to 0.5.0

An independent tester (a model) followed the changelog from 271c1f22 to 907b7e1b, once for each row. Each store had five replicas and 100,030 keys.
Eight clients each sent `INCR` to a new key, never resent, and `ONCE ... INCR` to a counter, resent until answered. Every key was then read back.

| Upgrade | Outcome | Acknowledged writes | Lost or doubled |
| --- | --- | --- | --- |
| Checked, 3 groups | [Exit code 1](bugs/the-checked-upgrade-from-0-4-0-is-refused.md), and nothing changed | 150,771 | 0 |
| `--unchecked`, 3 groups in 15 processes | Done in 35 s, with the build | 21,111 | 0 |
| `--unchecked`, 4 groups on five loopback machines. One's `run` and host were killed midway. | Exit code 3, 32 s later. The machine caught up when it was started, and each `run` was then restarted. | 33,165 | 0 |

In the last two, 235 and 889 plain writes got no reply, and none of those had run. The longest round of four requests took 0.11 and 0.23 s.
Afterwards expiry, `FCALL transfer`, the proxy and `backup` worked in both, and 30 ids from before the upgrade were remembered. A backup of 0.4.0 and one of the upgraded store each restored into two groups.

`verify --replay` passed both recordings. On the first, `verify` failed for an invariant that was false only before the upgrade, for one false only after it, for damage to either of two segments, and for a deleted middle segment.
With a host's first segment deleted it passed, and said that 28,790 events had passed an earlier check.

**The check** took 5 min 44 s, and 55 min 15 s of processor time, at the lowest priority on 24 cores of a busy machine.
The rolling check was refused after 2 min 35 s. The tool then searched again for a full stop, and printed only that refusal.

| Of the 86 checks | Their mixed models |
| --- | --- |
| 49 | No violation before the command stopped. It did not reach their searches with broken connections. |
| 32 | Not reached. Each was then searched alone, as a rolling upgrade with its usual share of the effort: no violation. |
| `lowered.cfg` | The false violation |
| 4 with modules that 0.4.0 lacks | None can be made. |

**After [the fixes](bugs/the-checked-upgrade-from-0-4-0-is-refused.md),** each of these ran once, on 12 cores of a busy machine.

| Run | Outcome |
| --- | --- |
| The checked upgrade of one group of five, with one writer | Exit code 0 after 252 searches, in 7 min 4 s and 47 min 39 s of processor time. All 2,090 acknowledged keys were read back, and `verify` passed. |
| Its check with `--effort 3`, and that of a full stop | Both passed. In three checks, other scales broke `SessionsFollowTheLog`. That came from [a constant of the model](bugs/one-property-hid-the-others-in-an-upgrade.md), and cut those searches short. |
| The check of the way back | [Refused](bugs/the-way-back-to-0-4-0-is-refused.md) |
| `--reverse --unchecked` | Done on a fresh store. After one `EXPIRE`, the first host refused, since 0.4.0 has no place for `now`. No key was lost. |

## The testers' 146 cases, before 0.5.0

Independent testers (models) wrote a script for each of 146 bugs of 262fd4c. All ran once on `907b7e1b`, three at a time on four shared cores, and 139 were right.
Some are races, so one right run does not show a fix.

| Case that did not exit with 0 | Why | What else was run |
| --- | --- | --- |
| `backup-records-no-migrations`, `checked-reversal-loses-money`, `deleted-migration-runs-its-back`, `reversal-merges-keys` | Outdated: the upgrade now [needs `instep accept`](accepting-edits.md). | With it, all four were right. |
| `a-derived-key-tears-a-backup` | Outdated: it edits a line that the store no longer has. | With the edit moved to `Change`, and `--unchecked`, none of five backups was torn. |
| `failed-step-starves-other-nodes` | Outdated: `TakeOne` has another argument. | Only `TestTheOtherPortsAreHeardAfterAFailedStep`, which passed. |
| `failover-doubles-increments` | Real: [the limit of a direct client](bugs/failover-doubles-increments.md). go-redis doubled 5 of 18,858 calls, and ioredis 5 of 30,088. | |

Four later scripts exited with 0: `found-again-loses-a-write`, `propose-drops-a-balance`, `replica-port-as-text` and `slow-read-called-dropped`.
In the last, no request was called dropped, but all four runs of `chaos`, of 2 s each, exited with 3 for kinds of request that had got no answer.
The patch of `state-left-out-of-snapshots` no longer applies. Its two plants were caught.

63 of the project's tests of recent fixes passed, and no assertion failed. `TestAReaderMayCountTheCopiesOfALoopThatEnds` was still searching when it was cut off after five minutes, and
`TestTheDemo` was cut off after 200 s, at a load average of up to 200. Neither was traced. `instep demo`, run once by itself afterwards, passed.

**Not run:** the cases' controls, the libraries' 100 kills through the proxy, the simulator's seeds, the upgrade under load, and `scripts/quick`.
