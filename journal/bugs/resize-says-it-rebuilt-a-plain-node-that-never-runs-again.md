# `resize` said that it had rebuilt a plain node, which never ran again

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `resize --remove` of a dead machine of `commit` exited with 0. The new node had lost its state, and showed `diskLost=true` for good.

**Cause.** A design counted as able to rebuild a node if each role reads `Boot`. Durable plain processes do, but only to stop.

**Fix.** A role with that variable does not count, so `resize` refuses, and no repair begins.

**Test.** `TestAPlainNodeIsNotRebuilt`.
