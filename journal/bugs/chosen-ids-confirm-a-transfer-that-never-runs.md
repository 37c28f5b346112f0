# Chosen ids confirm a transfer that never runs

- **Found by** an independent tester (a model).
- **Symptom.** A transfer got another's `OK`, and moved nothing.
- **Cause.** Ids and commands were known only by XXH3, whose collisions can be made.
- **Fix.** From level 56 an id's row also has 96 bits of SHA-256 for the id, and 128 for its command. An id whose place is taken gets a spare one. New places for all would be smaller, but 0.5.0 would miss them after a reversal, and pay twice. By its layout a row grows by 34 bytes, on [about 53](../ids.md).
- **Test.** `TestTheCornersOfIdsAndTransfers`.
- **What is left.** Ids that 0.5.0 stored have only the short digests until they end. `ONCE` still compares a repeat's command by a 64-bit fingerprint.
