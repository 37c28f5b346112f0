# Pipelined APPENDs keep a follower hollow

**Found by** an independent tester (a model) of the core.

- **Promise.** S24: every node catches up once a fault has ended. S26: also under heavy writes. K76 has the same cause, but docs/known-issues.md admits it only for "commands that you have added". This is the stock store.
- **Do.** Kill a follower until it needs a snapshot, and start it. Meanwhile one client pipelines `APPEND key "a line"` to 100 values of 200 KB.
- **Expected.** It catches up, as when the same commands come one at a time (the control).
- **Got.** It is still hollow (`applied` -1) after 40 s, and catches up 0.8 s after the writer stops. Meanwhile the group has one copy less.
- **Cause.** `Ride` (designs/replication/Intake.tla) only sets `bulky` for `GrowingOps`, and adds nothing to `owing`. So the entry does not end, and leaves 20 MB. `Resume` (Snapshots.tla) starts again at each such entry.
- **How often.** 2 of 2 runs. The control was right.
- **Fix.** The values that such commands name count towards the end of their entry.
- **Test.** Only the finder's script shows it.
- **Cost.** An entry has about 1 MiB of appended-to values.
