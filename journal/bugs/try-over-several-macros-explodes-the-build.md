# `build` refused a `Try` over several macros in one `||` as too large

**Found by.** An independent tester (a model) of the compiler.

**Design.** Under `Try`, five assignments are joined with `||`. Each goes through a macro with three `if`s in a row.

**How it showed.** `build` said `the design is too large or too deeply nested`. With two, three and four parts, the tester measured 0.2, 0.8 and 6.9 MB more Go than release 0.5.0 generates. With `;` for `||` it built.

**Cause.** `runs`, in `internal/front/lower/accesses.go`, copied the rest of the test into both arms of each `if`, and `macroRuns` put the macros of all earlier parts in front. So the test doubled with each `if` of each part.

**Since 0.5.0.** It came with two fixes: c51a141f, which [contains a macro's errors](try-does-not-contain-an-error-in-an-own-macro.md), and 0d02d0fc, which [follows the earlier parts](try-misses-a-macro-behind-a-simultaneous-assignment.md). Release 0.5.0 builds the tester's design in 12 KB of Go.

**Fix.** [One pass](try-misses-a-plain-part-behind-a-macro.md) goes through both arms of each `if`, each under its condition. An assignment becomes `IF taken THEN new ELSE old`, under a name that is computed once, and only if a later test reads it.

**Test.** `TestTheTestOfSeveralMacrosGrowsAsTheyDo` has a macro whose conditions also depend on each other. Without indentation, the design's Go has 26 KB for 5 parts and 87 KB for 20.

**What failed.** With the test linear, `build` hung in `internal/model/layout`. That walked the body of `LET F(x) == ... IN F(v)` as a definition and again as a call, so its time doubled with each nested name. It now leaves out the first walk where the second finds the same uses.

**Cost.** The test is still larger than the statement, and than release 0.5.0's, which did not look into macros.
