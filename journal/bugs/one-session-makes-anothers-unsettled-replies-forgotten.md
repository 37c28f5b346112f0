# One session makes another's unsettled replies FORGOTTEN

**Found by** an independent tester (a model) of the core.

- **Promise.** T21, docs/store.md: a number that was used "gives that number's first reply", until `SESSION.SETTLE`. Only journal/exact-rules.md:275 has the limit.
- **Do.** No fault. Ann's session has one unsettled null reply. Bob's sends six `GETSET`s of 1 MB. Ann repeats her number 1.
- **Expected.** Null again, as when Bob's values are small (the control).
- **Got.** `FORGOTTEN the number is settled`, so Ann cannot learn her outcome.
- **Cause.** `MakeRoom` (designs/replication/Sessions.tla) settles the stalest sessions first, though they free 128 bytes each and one session has all the rest.
- **How often.** 2 of 2 runs. The control was right.
- **Fix,** behind level 56. A session that has over half of the room is settled first. Several that are each smaller still go by their age, so that those of dead clients cannot crowd out a live one.
- **Test.** `TestOneSessionsLargeRepliesLeaveAnothersAlone`.
