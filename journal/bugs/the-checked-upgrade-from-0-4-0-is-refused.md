# The checked upgrade from 0.4.0 was refused

**Found by** an independent tester (a model), who ran `instep upgrade kv --dir D` on a stock store of 0.4.0. It changed nothing, and exited with 1: "the change is unsafe with a full stop, as the model of lowered.cfg shows".
[The figures](../release-checks.md#upgrading-040-to-050) say how much else was searched.

| Cause | Fix | Test |
| --- | --- | --- |
| A model's client sent a numbered write to an old node, which took it for `ONCE` with the ticket -1. No gateway of 0.4.0 makes that. But a new command was known only by a literal of its own, and `NUMBERED` has none. | An old node gets no request that fits a new command, with a number that no old command can put in that field. | `TestOldNodesGetOnlyTheNumbersThatTheirCommandsMake`, `TestNewNodesGetTheNewNumbers`, `TestTheFourthReleaseIsSentNoNumberedWrite` |
| Four checks of `Laws.tla`, `Exchange.tla` and `Payments.tla` gave "no model of both versions". | They have no nodes, so they are left out, with a note. A check with nodes whose module the old version lacks is still `incomplete`. | `TestEveryConfigurationMustBeJudged` |
| The searches with deployed values gave `InMixedModel` its deployed value too. | It is `TRUE` at every scale. | `TestInMixedModelIsTrueAtEveryScale` |

A client that sends no numbered write under `InMixedModel` was the other choice. New nodes would then have got none either.

With those three fixes, no check showed a violation. But that rested on [a false pass](a-history-excuses-a-violation.md), whose fix showed [a real difference after `trust`](trust-during-an-upgrade-leaves-a-row-out.md).
[The way back](the-way-back-to-0-4-0-is-refused.md) had another cause.
