# `verify` judges invariants in one order of concurrent events

**Found by** a model that [listed the manual's exceptions](../exceptions.md#kept-and-not-tried). It is **open.**

**How it shows.** Two nodes each take a step, and neither has heard of the other's. An invariant that is false if the one comes first fails. One that is false if the other comes first passes, though the recording allows that order too.

**Cause.** A replay puts events in the order of their logical clocks, and evaluates invariants on the cuts of that order.

**Why it stays.** Five nodes with 100 concurrent steps each have [10^10 cuts](../invariants-at-every-step.md). Nothing narrower was tried. `check` goes through every order, within its bounds.

**Test.** `TestAnInvariantIsJudgedInEachOrderOfConcurrentEvents` in `trace/verify` is expected to fail.
