# A `Resolve` in another group answered nobody

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A charge answered `Pending`, and a message in the payer's slot resolved it. With two groups the client got `outcome unknown`.

**Cause.** The model dropped each `Resolve`.

**Fix.** It keeps each pending token with its slot. `TokensKeepToOneSlot` refuses a `Resolve` or a second `Pending` of that token in another.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
