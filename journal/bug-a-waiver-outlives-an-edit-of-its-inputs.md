# A waiver of `split` outlived an edit of its inputs

**Found by** an independent tester (a model) of the checks.

**How it showed.** An arm of `Pick(last > 9, last, last)` was waived. The call became `Pick(last > 9, Flushed(last), last)`, `split` passed, and a real client missed its own write.
A changed condition in the call, and a changed `with`, did the same.

**Cause.** The digest of an arm had the operator's text, but not its callers' arguments. It also left out each name that compared code used too, so that the store's waivers would outlast an added command.

**Fix.** The digest has each statement that evaluates the way, down to the variables and their initial values. It also has the names of the branches around it, and the list of the design's splits, since a new `Flushed` can reach it through a variable.

**Test.** `TestAWaiverLapsesWhenItsInputsChange`.

**What is left.** A waiver outlasts a change to compared code that assigns a variable which it reads. Following variables would make every edit of the store end every waiver.

**Cost.** Every waiver of `split` has a new digest. A user who changes `Written` in a copy of the store must renew the waivers that use it.
