# A value that spells a locked key is refused

- **Found by** an independent tester (a model).
- **Symptom.** `SET {alice}:name alice` got `TRYAGAIN` while `alice` was locked.
- **Cause.** Every word counted as a key.
- **Fix.** A machine may define `AwaitedKeys`, and the store does. For other commands all words still count, since a missed key spends money twice.
- **Test.** `TestTheCornersOfIdsAndTransfers`.
