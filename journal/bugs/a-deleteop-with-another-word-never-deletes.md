# A `DeleteOp` with a word that is no key passed the gate

**Found by.** An independent tester (a model) of the compiler and the gate.

**How it showed.** `FREE name:key owner:bytes` was a lock service's `DeleteOp`. Its models freed locks, and real nodes answered `CROSSSLOT`.

**Cause.** The library takes each word of that op for a key. In the laws all words count as one slot's, and the trial of declared commands did not look at a request's reply.

**Fix.** The trial refuses a declared request of `DeleteOp` or `SetAllOp` whose words the library would refuse.

**Test.** `TestACommandMustKeepToWhatIsDeclared`.
