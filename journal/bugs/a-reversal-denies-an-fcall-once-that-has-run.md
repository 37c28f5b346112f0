# After a reversal, the repeat of an `FCALL once` that had run was denied

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** It got `ERR unknown command 'DEBIT'`, though the money was gone.

**Cause.** A wrapper with a lifetime passed on each refusal of its command as it was.

**Fix.** An unknown command or function inside a call with an id gets `ERR outcome unknown`, with the reason.

A syntax error in a known command stays bare, or a caller who follows the manual would retry its own mistake for ever. So after the reversal of only a new *form* of a command, a repeat's error speaks of that attempt alone. Looking the id up first would tell the two apart, and was not built.

**Test.** `TestACallWithAnIDIsNotDeniedBecauseItsCommandHasGone`.
