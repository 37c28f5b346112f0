# `Try` misses an error in a plain part of `||` that follows a macro

**Open.** `TestTryContainsAPlainPartBehindAMacro` is expected to fail.

**Found by.** An independent tester (a model) of the compiler.

**Design.** `Try(failed); sold := 1 || n := 100 \div items`, where the write macro of `sold` lowers the variable behind `items` to 0.

**What happens.** The node stops with a division by zero, where it should set `failed`. With `;` for `||` it runs on.
The tester also saw the reverse: if the macro appends to a sequence and a later part assigns the new element, the node sets `failed` though the statement has no error.

**Cause.** `tested`, in `internal/front/lower/try.go`, judges a plain part in the state before the whole `||`. Only the test of [a later macro](try-misses-a-macro-behind-a-simultaneous-assignment.md) follows what earlier macros change.

**Since 0.5.0.** It is a regression: the tester found that release 0.5.0 contains this error. Commits c51a141f and 0d02d0fc have changed that test since.

**Sketch of a fix,** not tried. If an earlier part runs a macro in place, put the tests of a later plain part through `runs` too. That should come with a fix for [the size of those tests](try-over-several-macros-explodes-the-build.md). It changes a stamped source, so the stamps must be renewed.
