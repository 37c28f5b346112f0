# A dead machine switched the new invariant of an upgrade off

**Found by** an independent tester (a model) of the checker.

**How it showed.** An upgrade finished without a dead machine, and added an invariant. Running nodes broke it, and each verdict was `pass`, "evaluated at every step".

**Cause.** An invariant is due only if each version in the cut has it, and the dead node stays of the old one.

**Fix.** `dormant.go` evaluates such an invariant too, once the nodes that lack it have been silent for 2 s. If it does not hold, that is a gap. The gap goes if the node later records an event without a new start, since it was running then.

| Option, judged on paper | Why not |
| --- | --- |
| Fail the run | The dead node's stale state, read through the migrations, may be all that breaks the invariant. |
| A gap whenever an invariant is not due | Each upgrade that adds one would leave a gap. |
| Ask whether the host has stalled | A replay does not see the stall of a host that came back, so it would differ from the live verdict. |

**What is left.** The verdict is `gaps`, and names no event. A dead node also keeps `InMixedModel` true.

**Test.** `TestADeadMachineSwitchesNoNewInvariantOff`.
