# After a garbled flush, a host refused the log that its shadow had mended

**Found by** an independent tester (a model). On a device that garbles unflushed pages, `tickets` was refused after 14 of 27 power cuts, though `--revive` then showed that nothing was lost.

**Cause.** A shadow has its page only up to the log's end. Noise followed that, and recovery took noise for damage. The test's noise stopped at the log's end, and not at the page's.

**Fix.** Noise may also be an acknowledged flush that has rotted, so recovery needs a proof that it is not.

- Each flush that ends has written one of the two shadows. If both are whole, and the log reaches the later one, nothing after the log's end was acknowledged. The end is then `holed`, as after any power cut.
- The proof is void beside a witness, or if a checkpoint, the receipt or a block knows of a later flush, or a later segment is of another log.
- A start writes whole shadows that name the log's end. A blank or missing shadow proves nothing.
- A flush writes its shadow only once the segment is durable, so that a cut garbles one of them, and never both. A busy host still submits both at once, unless its design would be refused for that.

**Cost.** The two writes of a flush no longer overlap. One ticket took 1.44, 1.92 and 1.86 ms, against 4.26, 1.57 and 1.78 before, in alternate runs on a busy machine. The ratchet passes unchanged.
A busy host of a design that arms no witness now wakes a thread for each flush, which was not measured.

**What is still refused.** These cuts leave the same bytes as rot in two files, and are refused:

- One that garbles a shadow and also the next segment's file, which another thread was making. That was 1 of 200 simulated cuts. Making the file under another name would narrow this, but its header is written beside a flush too.
- By the code, one that garbles both writes of a busy host in the run that `--revive` began, and a second cut while recovery replaces the shadows.

**Tests,** in `host`. `TestAGarbledFlushIsNotRefused` and `TestAShadowMendsTheLastPageAndGoesAtAStop` failed before the fix. `TestNoiseIsRefusedUnlessBothShadowsShowThatNoFlushEndedInIt` spoils the proof in five ways.
`TestAGarbledShadowBesideAGarbledNewSegmentIsNotRefused` is the known issue.
