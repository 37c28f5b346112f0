# `chaos` could pass a design that drops requests

**Found by** CI, [on a busy machine](../tests-on-a-busy-machine.md).

**How it showed.** A dropped request counts only if another overtakes it after the last fault. That calm lasted 2.5 s by the clock, so a machine that stalled through it showed nothing, and the run passed.

**Fix.** The calm also lasts until the clients have got a second's answers to requests that they sent in it, up to 300, or for 15 s. With under 10 such answers the exit code is 3.

**Test.** `TestTheCalmOutlastsAStall`.

**Cost.** A run of a design that hardly answers takes up to 12.5 s longer.
