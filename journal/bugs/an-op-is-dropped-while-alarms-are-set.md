# An upgrade drops an op while alarms are still set

**Found by** a model that reviewed [the fix for reversals](a-reversed-alarm-runs-as-another-command.md).

**How it shows.** An upgrade removes an op from `AlarmOps`, and no level holds back the request that sets it. Alarms that are set after the tool has read the data are left to a design that cannot run them.
With `down` and `up`, the data was not read at all. The same held for messages.

**Cause.** One look at the data decides only if nothing can add to it.

**Fix.** Such a change is refused, also with `--unchecked`, if the cluster does not serve, or if its design can still make the op at the level that the change goes down to.
Ops are literals, so `mixed.Maker` looks for the literal as a value, outside the arms that the level turns off. A request with that op counts too.

**Other options.** A ban on dropping ops would have ended most reversals. A check in each host's dry run would be exact for a full stop, but the engine would have to know the library's rows.

**Cost.** To remove an op that no level guards takes two upgrades. So does going back from the change that added it.

**Tests.** `TestAnOpIsDroppedOnlyOnceNoneIsLeftAndNoneCanBeMade` and `TestAReversalDropsOnlyOpsThatItsLevelKeepsFromBeingMade`.
