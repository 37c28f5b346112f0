# Incoming letters starve alarms and stop a group

- **Found by** an independent tester (a model).
- **Symptom.** A group answered no client for 17 s, while it ran letters.
- **Cause.** Due alarms ring once the log is applied to its end, and letters kept it from that.
- **Fix.** Letters wait for a backlog of alarms as requests do.
- **Test.** None of its own: `StampOrPoll` is the one rule for both.
