# A library's key prefix sent money to another account

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** With `keyPrefix`, ioredis and node-redis debited `app:{alice}:balance` and paid `{shop}:balance`. `FCALL once` credited a key without the prefix.

**Cause.** Libraries prefix only the keys that `FCALL` counts, and the gateway took no count but 1.

**Fix.** A call may count all its keys. One that counts only its first is refused if another key's text before its tag is a shorter end of the first's.

go-redis, rueidis and redis-py are exempt. They have no prefixes, and the last two cannot count keys of two slots. At first they were refused through the proxy, as a tester found. It now tells the node by `CLIENT NO-PREFIX`: `TestANodeChecksPrefixesByTheLibraryOfEachClient`.

**A second rule.** A tester then paid `merchant:{b}` from `app:customer:{a}`, and `shop` from `app:alice`. No guess on the bytes alone can find those, so the gateway also goes by the library.
If that can add a prefix, each other key must begin with the first key's first word and the sign behind it. A prefix is or contains that word, and an uncounted key lacks it.
This holds unless `strict_writes=false`, so a cluster of 0.5.0 without that setting goes on as before.

**Still open** where the bytes and the greeting are those of a right call.

| Case | The right call that it equals |
| --- | --- |
| A library that gives no name: phpredis, ioredis before it sent `CLIENT SETINFO` | `redis-cli` paying `merchant:{b}` from `customer:{a}` |
| `strict_writes=false` | The same from ioredis without a prefix, on a cluster of 0.5.0 |
| The prefix `app:` with a payee called `app:x`, or a prefix and a payer that have no sign at all | `app:alice` paying `app:x`, or `alice` paying `bob` |

Refusing every call of those libraries that counts one key of two would close the last row. It would also refuse each transfer that 0.5.0's manual shows, and ioredis's cluster client could then pipeline none between slots.
Asking whether the payee exists does not help: a missing key counts as 0, and the wrong key may be another application's.

**Cost.** Other clients without a prefix must count all keys in calls such as `user:{a}` paying `{b}`. So must ioredis and node-redis for `customer:{a}` paying `merchant:{b}`, unless they say `CLIENT NO-PREFIX ON`.

**Tests.** `TestACallMeansTheSameInEachSpelling`, `TestACallWhoseKeysMayHaveMissedAPrefixIsRefused` and `TestALibraryThatCanAddAPrefixNamesNoKeyThatLacksOne`. `TestALibraryThatGivesNoNamePaysNoKeyWithoutItsPrefix` is expected to fail.

The case's script writes directly with ioredis, which a new cluster refuses. It is right on a cluster with `--no-strict-writes`.
