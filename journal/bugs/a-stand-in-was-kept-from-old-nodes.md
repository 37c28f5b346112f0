# A model's small number was kept from old nodes

**Found by** an independent reviewer (a model), before any release had the rule.

**How it showed.** The old version had `DEPOSIT n:int(10..1000)`, for which its model deposited 1. The new one added `TIP n:int(1..9)` with the same request, and a variable that missed the old node's deposits. Once its edit was accepted, the check gave `ok`.

**Cause.** Only the new command could make a 1, so old nodes got no deposit at all. The same happened if an old request had `n |-> n`, and `n |-> -n` in an inner record, since the minus was found by its text.

**Fix.** An old command's range counts from 0. A field that is written with both signs may have any number.

**Test.** `TestOldNodesGetWhatStandsForTheirNumbers`.

**Limit.** A client that must begin with a new request still sends old nodes nothing. So the mixed model of the store's `runs.cfg` has 11 states. By reading, those of `trust.cfg` and `unrelated.cfg` never run `trust`.
