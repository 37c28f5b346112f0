# A late log hid two holders of a lock, and the verdict said "at every step"

**Found by** an independent tester (a model), on three real hosts.

**How it showed.** Two nodes both held a lock for 1.5 s, and exchanged no message. The checker got one's log only 20 s later. `verify` gave `pass`, with "Mutex evaluated at every step", and `verify --replay` gave `fail`.
Once the other's log had been deleted, a replay believed the marks, and made the same claim.

**Cause.** A follower goes on without a stalled host. If nothing is read from that host, each cut is consistent, so none is owed. Its steps then met the others' later states, which is a causal order, but not the one that happened.

**Fix.** `late.go` remembers up to which clock the check went on without each host. If a step from before then writes an invariant's variable, the follower begins again from the checkpoints before its marks, once for each stall.
If those are too late, the invariant is listed as sampled. It does not go back for one that is sampled already, or in a group that has a gap.

| Option | Outcome |
| --- | --- |
| Only list the invariant as sampled | A true claim, but it misses a split brain that a reload finds. |
| Hold the marks during each stall | Not built. Every dead host would pin the others' logs, though it has no late steps as a rule. |
| A gap | Not built. Each partition of a loaded cluster could leave one. |

**Cost.** One more loading of the checkpoints after such a stall. Its time on a large state was not measured.

**What remained.** A checker that sampled could miss a long violation that needs the state of a host which it could not reach then. [A later fix](a-sampling-checker-passes-five-seconds-of-split-brain.md) replaced this one.

**Tests.** Both in `late_test.go`, which gave `pass` at every step before.
