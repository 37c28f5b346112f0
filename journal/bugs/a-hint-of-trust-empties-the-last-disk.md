# A hint of `trust` could empty the last disk with data

**Found by** a reviewer (a model), by reading.

**How it showed.** It was not seen in a run. During an upgrade from 0.4.0, the hint was to empty the disk of the node that was not upgraded, even if the others held nothing.

**Cause.** The hint did not look at what the nodes hold.

**Fix.** In that case it says to keep that disk. In either, it says to move folders aside.

**Test.** `TestNoHintEmptiesTheOnlyDiskWithData`.
