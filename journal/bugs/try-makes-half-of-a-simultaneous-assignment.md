# `Try` kept half of a simultaneous assignment

**Found by.** A model, while reading the tests of `Try`.

**How it showed.** If the second part of `from := from - n || to := to + n` overflowed, the first stayed. The manual has the block end before the statement.

**Cause.** Each part had its own test.

**Fix.** The tests of all parts come before the first. One that goes into an element which an earlier part replaces is still tested in its place.

**Test.** `TestErrorsAreContained`.

**Cost.** An old node and a new one differ on such a failure, so replicas of such a design are upgraded with `--stop`. No bundled design has `Try`.
