# The model waited for locks of other slots

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A revocation named a locked card of another slot. The model held it back, nodes did not, and the card stayed active.

**Cause.** `Waits` looked at every word, and a leader only at those of the command's slot.

**Fix.** The laws and the trial share one `Waits`, which tests the slot.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.
