# `TRYAGAIN` made go-redis repeat a pipeline's other writes

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** A pipeline of `GET payer` and `INCRBY other 100` left 300.

**Cause.** go-redis sends a node's whole batch again if its first reply has a code that it retries.

**Fix.** That of [the same code with ioredis](tryagain-lets-a-resent-write-undo-a-later-one.md).

**Test.** `TestNoErrorOfADesignMakesALibraryResend`.
