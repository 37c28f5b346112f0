# A repair went on after it was turned off

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** A machine was removed about 10 s after all others had saved `repair_after=0s`.

**Cause.** A repair watches the machine for 10 s and more, and never read the setting again.

**Fix.** It stands back if the delay has been raised or turned off by the time that it proposes its change.

**Test.** `TestARepairHeedsASettingThatComesWhileItWaits`.

**Cost.** None measured.
