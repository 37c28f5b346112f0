# The proxy overwrote a declared command's own id

**Found by** an independent tester (a model) of declared commands.

**How it showed.** Three attempts with one id paid three times.

**Cause.** `NUMBERED` replaced the fields `id` and `ticket`.

**Fix.** No command that sets `id` wraps one that does. The proxy sends that as it does `ONCE`.

**Test.** `TestOnlyARequestWithAnIDCountsAsHavingOne`.
