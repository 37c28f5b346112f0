# `check` takes twice as long with each `if` in a client's step

**Found by** an independent reviewer (a model) of the fix of [needless refusals](numbered-clients-are-refused-as-late.md). That fix, ce0e249b, caused it.

**How it shows.** A right client with 12 `if`s in one step took 7.1 s, and one with 16 was not done after 139 s. Commit 9c7ed51e takes 0.2 s for each.

**Cause.** The search for what a client could have done anyway copied the rest of a step into both arms of each `if`.

**Fix.** That search is gone, since it [was unsound too](a-late-refusal-passes-as-a-timeout.md).

**Test.** `TestAStepOfAClientMayHaveManyIfs`, with 40.
