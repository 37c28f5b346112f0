# A read without a key found other groups' rows absent

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** `BLOCKED card`, whose argument was no key, answered 0 for each blocked card of the second group.

**Cause.** A read without a key may use any slot, which is meant for commands with `groups`. Without that setting only one group is asked.

**Fix.** The trial holds such a command to slot 0, so `build` refuses one that reads a table or a string. Nodes compute what they did.

**Test.** `TestACommandMustKeepToWhatIsDeclared`.
