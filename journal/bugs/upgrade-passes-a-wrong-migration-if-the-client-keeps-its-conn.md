# `upgrade` passed a wrong migration if the client kept its connection

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A migration that was off by one passed "all 202 states", and the node gave a ticket twice.

**Cause.** The step `Upgrade` ends the connection, and the model dropped all that was sent on it later.

**Fix.** Clients reconnect in a mixed model, unless the design waives that. A send that is lost looks to a safety property like one that has yet to arrive, so no second search is needed.

**Test.** `TestAClientThatKeepsItsConnectionIsHeardAfterAnUpgrade`.

**`split`** had only its general client for this, which a waiver leaves out. Its models now let the design's own clients reconnect too. The test is `TestAClientThatKeepsItsConnectionIsHeardAfterARestart`.

**`mutate`** needs no such search. A client that is not heard can only let a mutant survive, and that is reported.
