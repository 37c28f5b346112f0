# A brief stall hides a broken invariant

**Open. Found by** a model, with tests that it wrote for [another bug](bug-a-lost-read-hides-a-broken-invariant.md), which it is older than. It has shown only on simulated recordings.

**How it showed.** An invariant of two nodes was false for 350 ms, and `verify` passed. In one run, a host's copy stalled for under a second while the others had read from it.
In another, a host was back 0.7 s after a power cut, which had taken marked events that the others had read from.

**Cause.** A group has no consistent cut meanwhile. `settle` in `account.go` forgives a stretch without cuts of up to `maxUncut`, which is a second. The manual promises a cut for each state that lasts over 250 ms.

**What was tried.** With a `maxUncut` of 250 ms neither run passes, and the package's other tests still do. That was left out, since it was not tried on clusters under faults:
each such stall would send the checker back to its marks, or be a gap. Nor is it exact, since a stretch counts from its first round, and not from the last cut.

**Tests.** `TestCutsThatABriefStallPreventsAreMadeUpFor` and `TestAMarkedTailThatWasReadHidesNoViolation` are expected to fail.
