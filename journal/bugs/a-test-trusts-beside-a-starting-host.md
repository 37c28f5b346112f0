# A test ran `trust` beside a host that was still starting

**Found by** `scripts/promises`, at a load average of about 240, when `TestTwoOldSealsDoNotUndoATrust` failed in its set-up.

**Cause.** The set-up waited until a host had logged its boot. The host gave its first report a little later, and until then `trust` rightly refuses, and changes nothing.

**Fix.** The set-up also waits until that node has a role. What the test requires is the same.
