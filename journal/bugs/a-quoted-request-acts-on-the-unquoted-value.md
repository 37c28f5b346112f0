# A request in quotes acted on the value without them

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A release of `"x"`, three bytes, released `x`.

**Cause.** A member matched if its `ToString` was the request. That is meant for model values.

**Fix.** It holds only for those.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes.
