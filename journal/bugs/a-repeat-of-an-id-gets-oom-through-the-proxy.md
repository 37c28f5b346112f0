# On a full store, a numbered repeat of a machine's own id got `OOM`

**Found by** an independent tester (a model) of the compiler and the gate.

**How it showed.** A machine's `PAY` was in `IdOps`, and declared no `lifetime`. With full memory, its repeat through the proxy got `OOM`, though it had run.

**Cause.** The proxy numbers such a write, and `TakeInSession` refused all that was numbered before it came to `Recalling`.

**Fix.** It logs the twin under the number.

**Test.** `recall-numbered.cfg`, in which `TestAMistakeWhereTwoFeaturesMeetFailsACheck` plants the old refusal.

**Left,** by reading. `ONCE` with a new id of its own around such a command still gets `OOM`, which is true of that id.
