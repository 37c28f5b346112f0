# A relayed read failed at a null, and lost the maps of RESP3

**Found by** an independent tester (a model) of declared commands.

**How it showed.** At a follower, a null became `ERR read interrupted`, and a map an array.

**Cause.** The relay always spoke RESP2, and could not read that version's null.

**Fix.** It reads it, and says `HELLO` whenever its next client has the other version.

**Test.** `TestARelayedReplyIsInItsClientsProtocol`.
