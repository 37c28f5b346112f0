# `replace` took a host that was restarting for a dead one

**Found by** CI, in which `TestReplaceRefusesTheRunningSourceOfAMove` and `TestAResizeWhosePlanWasDroppedIsNotFinished` each failed once.

**How it showed.** The source of a move restarts after it has packed its nodes, and its admin endpoint is closed for 0.1 to 0.5 s. In that moment `replace` fenced it, though it had a group's only copy. A `resize` exited with 3, since it found no majority to vote.

**Cause.** Both asked once, and took a refused connection for a dead machine. The first test met that moment because it took the report of a host that is `stopping`, which lists no nodes, for that of the restarted one. So the test was inexact, but the product was at fault in both.

**Fix.** Before `replace` fences a majority of a group, those hosts must be silent for 10 s, as for `resize` and repair. A change of the placement is tried again for as long if too few confirm it.

**Test.** `TestCommandsTakeNoRestartForADeath` keeps a host down for each command's first second.

**Cost.** Replacing a dead majority takes 10 s longer, and so does the exit code 3 of a `resize` or `join` that has no majority.
