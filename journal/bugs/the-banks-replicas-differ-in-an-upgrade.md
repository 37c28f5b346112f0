# The bank's replicas differ in an upgrade from 0.5.0

**Found by** a model that read the edits which `accept` lists for the bank. It was never released.

**How it shows.** An account has the greatest credit and some income. Its transfer fails on a node of 0.5.0, and moves money on a new one.

**Cause.** [The fix of `Free`](a-large-credit-freezes-a-bank-account.md) waited for no level.

**Fix.** It is behind `Since(s, "_fixes")`.

**Test.** `TestTheBankAcceptsItsEditsSinceTheLastRelease` runs one log of 400 commands through both versions' machines, at the released level, and failed at entry 76. The store's test does the same, and `TestAChangeWithoutEditsComputesTheSame` does it where the check finds no edit.
These use the evaluator. `TestRollingFromLastRelease` gives one log to both binaries.
