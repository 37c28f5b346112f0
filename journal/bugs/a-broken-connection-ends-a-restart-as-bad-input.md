# One broken connection ended a restart as bad input

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** The connection with the last host's order was reset. `restart` exited with 2, though two hosts had restarted.

**Cause.** Any error of that call but "not its turn" ended the command as it was.

**Fix.** It asks again, unless the host has started anew meanwhile. A timeout, or a refusal after the first round, gives exit code 3.

**Test.** `TestARestartOutlastsALostOrderAndALostAnswer`.

**Cost.** None measured.
