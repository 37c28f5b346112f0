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

## The last changes after 0.5.0

An independent reviewer (a model), who wrote none of them, read what [the earlier reviews](tests-after-0.5.0.md) had not seen, and each change to an existing test from 9c7ed51e to f997c217. It ran only the two tests that it mended.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestAnUploadComesInPiecesAndTakesNoMoreMemoryForMoreMachines` | cdb674c7 bounds its allocations only without the race detector. | As strict. The limit is the same, and CI's `go test ./...` applies it. No node is built with the detector. |
| `TestEveryPlantIsCaught` | 3be6e15b gave `transfer.cfg` 1,000 walks, not 200, after a plant was missed. | As strict. The test requires that the shipped gate finds the plant, and the gate is what grew. Its invariants are judged on more walks, though its two goals get more tries too. It [still finds that plant by luck](bugs/the-gate-found-a-stalled-snapshot-by-luck.md), which each change of the library deals anew. |
| `TestALibraryThatLosesItsRouteWhileIdleIsServedAgain` | It had come to take any served write within 30 s. | It was **weaker**, and is mended. The leader must again log the loss within 10 s, and the write must be served too. A trial in which the lead moves for another reason is repeated, and four such fail. |
| `TestALibraryThatResendsPipelinesGetsNoWriteBehindAReadOfItsSlot` | The refusal now leaves the outcome open. | It was slightly **weaker**, since a safe pipeline could have got the former words unnoticed. Those are now forbidden. |
| `TestThinLinks`, `TestWritersOutrunTheLinks` | Each machine has a network of its own. | As strict on what they state: limits, rates and load are the same. They were wrong, since the first machine's link carried the replies to all. Stricter for the other four, whose replies are now narrowed. **Weaker** in that no test has a link that machines share, where [a wiped follower is still slow](bugs/a-wiped-follower-is-slow-on-a-thin-link.md). They are also skipped without bridges or veth. |
| `TestExpiredKeysAreRemoved` | It fills the room that the group regains before the keys expire. | As strict. Only its set-up changed: a write must still be refused in the last second, and nothing is asked from the expiry until the count. The keys and the 5 s are the same. |
| The two expected failures of `Try` | Deleted. | Stricter: a row of `TestTryFollowsWhatAMacroAndItsAssignmentChange`, and `TestTheTestOfSeveralMacrosGrowsAsTheyDo`, require their cases. |
| `TestTryChangesOnlyTheStepsThatWouldFail` | It tells a step that waits from one that fails. | Stricter. |
| The three expected failures of late messages | Two are required rows, and the third is a row of `TestAnyNumberedClientPasses`. | Stricter for the two. Nine rows that were required for a while are expected failures since 0469ee81 took their rules out, and are listed as a known issue. No row of 9c7ed51e is gone. |
| `TestAPipelinesReadIsRememberedUntilItsLastPiece`, `TestAllRecentWritesAreSuspectAndFewOthers`, and those of `ops/cluster` and `TestScenes` | New words, arguments, assertions or scenes | As strict, or stricter. |

The mended test of the lost route passed 8 of 8 runs at a load average of about 260 on 32 cores. Each took one trial, and was served after 2.6 to 2.9 s. With a leader planted that stops probing at the first answer, it failed.

## CI

CI runs the audit's short run, its three upgrades, and the alerts' tests. It does not repeat the short run's tests with `-long`, which takes over an hour.
Of the tests that only `-long` enables, it runs the sixteen that `.ci/run` names. They include resizing, backups of transfers, wrong clocks, submitted flushes, zones, overload and the libraries' failovers.
It leaves out `TestThinLinks`, `TestBalancing` and those of expired keys.

The upgrades build 0.4.0 and 0.5.0 from archives, since a checkout need not have history. One is made with:

```sh
git archive COMMIT go.mod go.sum embed.go cmd gateway internal runtime designs ops \
  ':!*_test.go' ':!*/testdata/*' ':!internal/selftest' | gzip -9n
```

`TestBalancing` needs idle cores, since leaders leave only a host that uses 70% of one. At load averages of 130 and of 60 on 32 cores none moved, and it failed.
With that share lowered to 15% for a trial, at the higher load, 15 moved and it passed.
It passed unchanged on a nearly idle machine, in 4.5 minutes. It was then taken out of CI, which it made three minutes longer, and would fail on a busy day. Run it before a release.
