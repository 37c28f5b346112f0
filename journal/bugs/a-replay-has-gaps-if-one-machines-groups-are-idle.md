# A replay gave `gaps` if one share had no request

**Found by** an independent tester (a model) of the checker.

**How it showed.** Of three groups on three machines, one had a request. `verify` passed, and `--replay` said twice that the recording holds no step.

**Cause.** The rule against an empty recording was applied to each share.

**Fix.** `RequireAStep` is applied to the verdict on all groups.

**Test.** `TestIdleGroupsLeaveNoGap`, which also requires the gap while all are idle.
