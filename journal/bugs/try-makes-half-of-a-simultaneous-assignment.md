# `Try` kept half of a simultaneous assignment

**Found by.** A model, while reading the tests of `Try`.

**How it showed.** If the second part of `from := from - n || to := to + n` overflowed, the first stayed. The manual has the block end before the statement.

**Cause.** Each part had its own test.

**Fix.** The tests of all parts come before the first. One that may go into an element which an earlier part replaces is tested against that part's value, if the keys are equal.

**What failed.** The first fix left such a part to be tested in its place, and took each longer path into the same variable for one. An independent tester (a model) lost money with `book.cash := @ - n || book.paid[k] := @ + n`.

**Test.** `TestErrorsAreContained`.

**Cost.** An old node and a new one differ on such a failure, so replicas of such a design are upgraded with `--stop`. No bundled design has `Try`.
