# Request ids fill the memory of an empty store for good

Found by an independent tester (a model). Open. Twelve groups on hosts of 256 MiB answered `OOM` with no keys, also after a restart.

**Cause.** A group forgets ids only past `OnceBytes`, whatever the budget. It counts 160 bytes for an id that takes about 360, so its 8 MiB take about 18.

**Considered, and not built.**

- Forgetting under pressure. What is remembered decides what an entry does, so every replica must forget at one index. That needs a new command behind a level, and gives up the promised 8 MiB.
- Counting 360 bytes. It changes what committed entries do, so replicas of two versions would differ.
- Refusing new ids once memory is tight. Plain writes would go on, but `ONCE` would be refused for good.

**Way out.** Raise the budget and run `instep restart`.

**Test.** `TestRequestIDsLeaveRoomForData` in `cluster` is expected to fail.
