# Judging transfers with the tool alone

**The problem.** Of the random transfers that `chaos` and `judge` send, [about one in 60 succeeds](tests-on-a-busy-machine.md#the-judge-hardly-reached-a-transfer), always within one slot.
`load --transfers` crosses groups, but its balances cannot run out, and it takes any number for a read until the end. So no command could find an overdraft or a stale balance.

| Option | Outcome |
| --- | --- |
| Give the general clients better transfers | Not built. The store's history is judged slot by slot, and these transfers would join slots of different groups. |
| Bound each read of `load` by what was sent and what was answered | Not built. That misses money that is seen in both accounts, and bounds are loose on busy ones. |
| Small ledgers, each judged exactly | Built, as `--transfers`. |

A ledger has four accounts and four clients. Each client resends until it has a reply, so a fault leaves no unknown outcome, and at most four requests are under way.
Transfers commute, so the balances follow from which of those have run. The judge therefore keeps at most 16 states while all are answered, and never gives up.
Ids end at a fixed time, so an attempt that is too late gets `IDEXPIRED` and exit code 3, and cannot look like a doubled credit. It shares no code with [the audit's workload](auditing-payments.md).

It is an option because it doubles the judged requests, and fits only the store. `demo` runs 600 such requests.

## What it finds

Three mistakes were planted in `Transfers.tla`. Each ran once on three groups of three, under `judge --duration 5s --rate 1000 --seed 1`.

| Mistake | Without `--transfers` | With it |
| --- | --- | --- |
| A debit of 7 between slots is lost | Pass | Fails at a read, after 0.6 s |
| A credit of 7 between slots is doubled | Pass | Fails at a read, after 0.3 s |
| A debit ignores what is reserved | Pass | Fails at the overdraft, after 2.0 s |

A stale balance was planted only in records. On 3,000 random records, of which 1,657 are wrong, the judge agrees with Porcupine.

The store itself passed each run of `chaos --transfers --rate 1000`:

| Cluster | Faults | Transfers | Succeeded | Of those, between groups |
| --- | --- | --- | --- | --- |
| 3 groups of 3 | 19 rounds of kills and pauses in 63 s | 19,025 | 16,582 | 16,126 |
| 2 groups on 5 hosts, with TLS | 25 rounds of the default kinds in 93 s | 23,371 | 20,573 | 15,462 |

In the first, the general clients had 21 transfers succeed.

**Left out.** Pipelines, accounts that expire, `FCALL outcome`, and other writes to a locked account.

## An independent trial

A model that wrote none of this found no false verdict, in one run of each.

| Run | Exit code |
| --- | --- |
| One group; again with the same seed; with `strict_writes` | 0 |
| `chaos` on three groups with TLS, a password and `strict_writes`, and later `judge` there | 0 |
| A duration of 1 ms; a group that is dead from the start; one that dies midway | 3 |
| A cluster that is down; `tickets` | 2 |
