# A move forgot that a lone node had gone back

**Found by** an independent tester (a model), before any release had the note in question.

**How it showed.** A node that was its whole group came back on a snapshot as its move began, and the loss was accepted. Its heir served without `trust`, and used the numbers of lost parcels again. Three confirmed transfers never arrived.

**Cause.** The note that [it waits for `trust`](a-group-that-goes-back-loses-its-later-messages.md) stayed in the parent's folder. Only a move that had yet to be planned was refused.

**Fix.** The note goes into the parcel, under a name that does not depend on the host.

**Test.** `TestAParcelSaysWhichOfItsNodesHaveGoneBack` in `handover`.
