# Through the proxy, a write of unknown outcome overwrote a later transfer

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** `SET account 0` got `outcome unknown`. A transfer of 100 to it then got `OK`, and the account ended with 0.

**Cause.** A request waited only for the loose writes of the group that it was sent to. A transfer goes to its payer's.

**Fix.** `COMMAND` now says where a command has keys of any slot, and the proxy holds it for the loose writes of each. A host of 0.5.0 does not say, so there each argument of a transfer counts.

**Not chosen.** Holding for the payee's whole group, or for every word's slot, would spread one group's stall to the others.

**Test.** `TestATransferWaitsForAWriteToItsPayeeThatWasGivenUp`.
