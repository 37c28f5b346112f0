# A setting with a capital gave way to the library's

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** With `extends`, `[[Check]]` was accepted and never run.

**Cause.** The decoder ignores case, and the merge does not.

**Fix.** A design that extends another is refused for such a key. One that does not keeps working.

**Test.** `TestASettingThatWouldBeLostInAMergeIsRefused`.
