# `build` refuses a `Try` over several macros in one `||` as too large

**Open.** `TestTryOverSeveralMacrosIsBuilt` is expected to fail.

**Found by.** An independent tester (a model) of the compiler.

**Design.** Under `Try`, five assignments are joined with `||`. Each goes through a macro with three `if`s in a row.

**What happens.** `build` says `the design is too large or too deeply nested`. With two, three and four parts, the tester measured 0.2, 0.8 and 6.9 MB more Go than release 0.5.0 generates. With `;` for `||` it builds.

**Cause.** `runs`, in `internal/front/lower/accesses.go`, copies the rest of the test into both arms of each `if`, and `macroRuns` puts the macros of all earlier parts in front. So the test doubles with each `if` of each part.

**Since 0.5.0.** It came with two fixes: c51a141f, which [contains a macro's errors](try-does-not-contain-an-error-in-an-own-macro.md), and 0d02d0fc, which [follows the earlier parts](try-misses-a-macro-behind-a-simultaneous-assignment.md). Release 0.5.0 builds the tester's design in 12 KB of Go.

**Sketch of a fix,** not tried. Join the arms after an `if`, so that each assigned variable becomes an `IF` expression, and take only the earlier statements that assign what the macro reads. It changes a stamped source, so the stamps must be renewed.
