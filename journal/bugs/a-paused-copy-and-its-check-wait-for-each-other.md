# A paused copy and its check wait for each other

**Found by** an independent tester (a model) of the copies' budget.

**How it showed.** Three machines had `disk_mib = 300`, under pipelined writes over 30 MB of values. The checkers' workers were paused for 15 s and then killed.
The verdict stood still for the 170 s that it was watched, with all machines up and no load. It said `gaps`, so nothing passed wrongly, and the store went on serving.

A build that printed each pause and each cursor showed two waits.

## A copy went by the verdict's clock

**Cause.** Beyond the budget, the part after a dropped one pauses until the check is through that. The keeper took the verdict's clock for the check's place.
But that clock stays back while a read or an invariant awaits more log. One check had read to the very end of a dropped part, and its verdict stayed 18 s before that.

**Fix.** A worker also reports its last cut, and its own machine's copies pause by that. Nothing is deleted by it.

**Cost.** A copy may go on sooner than before, and so take its bases and its allowance sooner. That was not measured.

**Tests.** `TestACopyAfterADroppedPartGoesOnOnceTheCheckHasReadThat` in `mirror`, `TestAFollowerThatAwaitsThePartAfterADeletionHasItsLastCutThere` in `verify`,
and `TestAWorkerTellsItsLastCutWhileItsVerdictStaysBehind` in `watch`. Each covers one step. None covers the call in `adopt` that joins them.

**Wrong guess.** The first was that a restarted check cannot get through dropped parts that lack bases. It does.

## Still open: a check awaits bases that were shed

**How it showed.** With that fix, the case stood still in both of two runs. In one, it moved again after about 35 s, apparently by a stand-in. The other was traced, and ended after 20 s of that.
Of the runs before the fix, the tester's three stood still for as long as they were watched, and a traced one was rescued by a stand-in. So the runs do not show that the fix makes an outage rarer.

**Cause, as far as traced.** The check was between two parts of a host, with its pin within the range of the open one. That had no bases, so the check could not enter it.
It seems to have shed them because the pin had moved, which `trimOpen` takes to mean that the check is inside. How the pin got there was not traced.

Only a new worker has shed bases fetched again. `collect` starts one for an awaited host whose copy `HasShed`. But a check calls only a silent host awaited, and a paused copy is never `Live`, which `HasShed` requires.

**Not tried,** for lack of time: to have the check name the hosts whose bases it awaits, and `HasShed` count a paused part. A mistake there would restart workers over and over.

**Test.** `TestAFollowerNamesTheHostWhoseBasesItAwaits` is expected to fail. It shows the check's side of this wait, and not the shedding.
