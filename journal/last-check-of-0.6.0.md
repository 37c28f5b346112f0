# The last check of 0.6.0

All of this ran on one machine of 32 cores, which other tests kept busy.

## A record against the promises

An independent tester (a model) ran its own load and checker on the product code of `14521af6`: 24 runs, with 2,691,659 answered requests and 545 faults. It found no lost data and no wrong answer.
Two fixes came later: [one of the proxy](bugs/a-long-chain-of-transfers-is-resent.md), and [one of paused copies](bugs/a-paused-copy-and-its-check-wait-for-each-other.md). The next record has them.

- **Faults:** kills, pauses, cuts, wiped and old disks, power cuts, full memory, a killed or paused proxy, resizes, replacements and a repair.
- **Not judged:** wrong clocks, the times of failovers, isolation between clients, `trust`, upgrades, rotation, TLS, and most client libraries.
- **Broken rules:** 172 were the harness's own mistakes. In 4 runs, 39 requests failed during or just after a `restart` or a `resize`, which may have been the busy machine.
- **Verdicts:** of nine runs with checking on, five passed, four had gaps, and none failed. The gaps that could be dated lasted up to 0.7 s, and came when a disk was lost soon after a cut had ended.

Another independent tester (a model) repeated that on `d59733c8`, which has those two fixes: 17 runs, with 2,388,702 answered requests and 746 faults, 29 of them wrong clocks. It found no lost data and no wrong answer, and [one error that comes too early](bugs/a-handover-leaves-open-transfers-unknown.md).
Only two runs had checking on: one had a gap, and in the other `verify` ran out of time. An 18th, with `replace`, stalled after a mistake of the harness, and has no verdict. Operators' work, TLS and stock libraries were not judged there.
Two other testers of that commit took the libraries and the operators' tools, and found ten bugs, seven of which give wrong answers.
About ten fixes came after that, of the proxy, backups, upgrades, consents and `verify`. Another tester tried each but the last, a change of one error's kind. No record was checked after them.

## The cases of earlier testers

The clients' cases and those of `262fd4c` ran on the product code of `650b887a`, and the others on that of `14521af6`. Each ran once, and their controls did not.

| Cases | Right | Right with `strict_writes=false` | Wrong | No result |
| --- | --- | --- | --- | --- |
| The 175 that 0.5.0 got wrong | 169 | 1 | 1 | 4 |
| The 146 that `262fd4c` got wrong | 135 | 4 | 0 | 7 |

- The wrong one is [a needless refusal](bugs/one-time-command-closes-the-way-back-to-0-4-0.md). The case of [copies that fill a disk](bugs/copies-of-logs-fill-the-disk-and-stop-writes.md) was right here, but wrong in one of eight other runs.
- Three of the four without a result stop in their set-up, where the product now refuses or waits. In the fourth, an upgrade ends before the signal that is to interrupt it.
- Six of the seven were already out of date at 0.5.0. In the last, every `DBSIZE` of a direct ioredis failed, since a node now refuses that, so the script judged nothing. One right case ran twice, since a limit of 420 s cut the first run.

## `scripts/promises`

It was started on `710c97dd`. The product's own tests that it names passed. Its run of the audit's short tests passed the limit of 30 minutes, at a load average of about 240, so **there is no count of the promises**.
By then 60 tests and subtests had passed, the rolling upgrades from 0.4.0 and 0.5.0 among them, and [one had failed in its set-up](bugs/a-test-trusts-beside-a-starting-host.md). The long tests were ended, to leave the machine to CI.

## What the fixes cost

[The changelog](../CHANGELOG.md#what-the-fixes-cost) has the costs in speed, and its upgrade steps list what is now refused or waits. [The ratchet's page](ratchet.md) has the counts. The figures of throughput were not measured again.

## The checked upgrade from 0.5.0

On `9c7ed51e`, `instep upgrade kv` took a running store of 0.5.0, with one group of three, to the new one without `--unchecked`. It exited with 0 after 512 searches, in 24 minutes and 2.9 hours of processor time, and `verify` passed.
`TestTheUpgradeAndTheWayBackPassTheirChecks` passed in both directions, at a tenth of that effort. Neither was repeated after [the last change of the library](bugs/a-queued-debit-starves-its-payers-readers.md), and the bank's was not run.

## Leads

Independent testers (models) saw each of these once or a few times. Nobody has traced them.

- A backup that overlapped a `resize`, a `replace` and other faults ran for 45 s. It then exited with 3, still dialling the replaced machine's old address.
- Under a light load, the live verdict stood still for about 70 s across two resizes, and then passed.
- Direct transfers got `outcome unknown` with no recent fault, 6 times in 4 runs. Five came during a resize or a rolling restart, and are probably [a handover's](bugs/a-handover-leaves-open-transfers-unknown.md).
- After a leader was paused, its successor led in about 0.25 s, but the proxy mostly served again only after 0.7 to 1.35 s.
- With values of 200 KB and no fault, go-redis's `FullDuplex` had 60 of 7,149 calls refused by the proxy.
- A `restore` that a reversal to 0.5.0 had overtaken exited with 2 and `wrong number of arguments`, where the manual says 3. It worked when it was run again. Such a failure after the claim [now gives 3](bugs/a-restore-that-outlives-the-secret-exits-with-2.md).
- One plan's copies, used again on emptied machines with `--found`, gave no serving group. A new plan did.
- A change by `plan` leaves no word of its version, so a disk from before it kept the old one.
- Under `Try`, a plain part of `||` that uses a table which an earlier macro has grown is three to four times slower since [its fix](bugs/try-misses-a-plain-part-behind-a-macro.md).
