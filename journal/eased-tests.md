# Tests that had been eased, or never ran

A reviewer (a model) that wrote none of them read eight commits that were suspected of easing a test, and each change to a test since 262fd4c.

| Commit | Finding | What was done |
| --- | --- | --- |
| 44e765ce | Eased. `minorityTrial` let the checkers catch up before the fault. | `makeBacklog` stops the replay, writes 50 MB, and requires that the verdict shows it. All three tests use it. |
| 58422854 | Eased. `TestCheckerBackBeforeItsHost` passed if the host was too quick to be held up. | It repeats the fault until one is held. |
| b7171e9a | Right. | With one question at a time planted, `TestOverlappingFences` counted 0 overlaps and failed. It counted 44 without. |
| b4c2def8 | Eased, with the product: an option that led to another key went unnoticed. | [`build` has since come to send each option](bugs/a-derived-key-tears-a-backup.md). |
| 1fb9a861, f87be706 | Their changes keep the tests' faults. But `awaitCopies`, which one began to use, [never waited](bugs/tests-took-a-metrics-help-for-its-value.md). | It does now. |
| 92d9f4f3 | It only refuses more, and has a test. | |
| 8adf7a81 | It had no test. A request that is ignored in fewer than three slots goes unreported. | `TestASlotGivesOneTry` has both sides. |

## The simulator and queues

`IsQueued` was false in the simulator for two reasons: it asked for real time, and simulated hosts had no machines' names. `TestStore/*/queued` now runs with faults on named machines, until queues have come and gone.
Its first draft failed 15 of 50 times, each time on the small disk, which is sized for one or two groups. That disk now grows with the scene's groups, and 50 of 50 pass.

## CI

CI then ran the tests that only `-long` enables, `TestUpgrade`, and the alerts' tests. It does not repeat the audit's other tests with `-long`, which takes over an hour.
Many such tests have been added since, and CI runs only the six that `.ci/run` names. It runs none of resizing, backups of transfers, wrong clocks, submitted flushes or thin links: `scripts/promises` does.
`TestUpgrade` builds 262fd4c from an archive, since a checkout need not have history. It was made with:

```sh
git archive 262fd4c go.mod go.sum embed.go cmd gateway internal runtime designs ops \
  ':!*_test.go' ':!*/testdata/*' ':!internal/selftest' | gzip -9n
```

`TestBalancing` needs idle cores, since leaders leave only a host that uses 70% of one. At load averages of 130 and of 60 on 32 cores none moved, and it failed.
With that share lowered to 15% for a trial, at the higher load, 15 moved and it passed.
It passed unchanged on a nearly idle machine, in 4.5 minutes. It was then taken out of CI, which it made three minutes longer, and would fail on a busy day. Run it before a release.
