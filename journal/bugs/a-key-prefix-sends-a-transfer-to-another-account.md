# A library's key prefix sent money to another account

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** With `keyPrefix`, ioredis and node-redis debited `app:{alice}:balance` and paid `{shop}:balance`. `FCALL once` credited a key without the prefix.

**Cause.** Libraries prefix only the keys that `FCALL` counts, and the gateway took no count but 1.

**Fix.** A call may count all its keys. One that counts only its first is refused if another key's text before its tag is a shorter end of the first's.

go-redis, rueidis and redis-py are exempt. They have no prefixes, and the last two cannot count keys of two slots. At first they were refused through the proxy, as a tester found. It now tells the node by `CLIENT NO-PREFIX`: `TestANodeChecksPrefixesByTheLibraryOfEachClient`.

**Still open** for a call that counts one key, if its keys have no tags or are of different kinds. `app:alice` paying `shop`, or `app:customer:{a}` paying `merchant:{b}`, has the same bytes as a right call of 0.5.0, which must go on working.

**Cost.** Other clients without a prefix must count all keys in calls such as `user:{a}` paying `{b}`.

**Test.** `TestACallMeansTheSameInEachSpelling` and `TestACallWhoseKeysMayHaveMissedAPrefixIsRefused`. `TestAPayeeWithoutATagIsNotPaidWithoutItsPrefix` is expected to fail.
