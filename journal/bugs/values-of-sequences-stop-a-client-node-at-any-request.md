# `values` of sequences stopped a client's node

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** With `Seq(1..100)`, the first good request failed with "an infinite set cannot be built".

**Cause.** Where the set does not show a type, the node went through it for the request's value.

**Fix.** A set that is made from an infinite one, or from one of over 10,000 members, is tested with `\in`. Smaller ones are still searched, since that gives the stored variables the types that they had.

**Test.** `TestARequestDoesJustWhatItsClientsTextAllows`, on real nodes.
