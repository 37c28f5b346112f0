# A choice named `label` could never be requested

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** The port's type lacked `label2`, which the step demanded.

**Cause.** The requests' shapes were found before it was known that they name a label.

**Fix.** They are found again once it is.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes.
