# Suspicions about the compiler and the gate

An independent tester (a model) listed these from reading release 0.5.0.

| Suspicion | Outcome |
| --- | --- |
| A shared node drops its messages once a finished process is removed | True, and [fixed](a-client-given-rounds-after-it-was-done-loses-every-reply.md): the courier looks at the labels. |
| A nested `Try` or `Confine` with one flag skips code | True, and [refused](try-skips-the-rest-of-a-block-that-sets-its-flag.md). |
| `judge` allows any reply after a recurring alarm | True, and [fixed](judge-passes-what-it-cannot-follow.md). |
| `load` passes a doubled increment | True, and [fixed](load-passes-a-doubled-increment.md). |
| Messages and alarms may see expired strings | `ExpiredStringsAreUnseen` is now among the laws of all three ways in. |
| `OneKeyOps` and `GrowingOps` have no law | True, but no reply depends on them. `Intake.tla` reads them only to estimate the bytes that an entry owes, and so when to close it. A wrong list costs memory. |
