# One property hid the others in the check of an upgrade

**Found by** an independent reviewer (a model), who read why `SessionsFollowTheLog` failed with deployed values.

**That was no bug of the store.** The nodes had `MostSessions` = 4096, and the specification kept `SessionsKept` = 1 or 2. So it ended a session that they kept. The three checks now have `SessionsKept <- MostSessions`.

**The false pass.** Such a search ended at its first violation, and any failure of one version alone excused that. So `numbers.cfg` had 529 states there, and its excuse was an error of 0.4.0's model, which has no such check.
A small design whose replicas disagree with the deployed fee got `ok`, once it had a second invariant that holds only of the model's fee.

**Fix.** A property that one version breaks alone is dropped, and the search is made again. A failed assertion or an error excuses only its own kind, and an error outside the nodes' code excuses nothing.

**Test.** `TestAPropertyOfTheModelsValuesHidesNoOther`.

**Limit.** An assertion that one version fails alone with deployed values still ends that search, and excuses any other assertion with them.
