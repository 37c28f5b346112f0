# A write to a locked payer stalled its whole group at the proxy

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** With `--timeout 500ms`, a reader of another slot was held up for 8.3 s of 12.

**Cause.** The write expired, its `SESSION.SETTLE` waited behind it, and every request for the group waited for that.

**Fix.** A loose write holds only its slot, its own client, and commands without a key. They wait before they enter a lane that others share.

**Test.** `TestAWriteThatWasGivenUpHoldsOnlyItsSlotAndItsClient`.
