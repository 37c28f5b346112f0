# `ONCE` never repeats a pending reply

- **Found by** an independent tester (a model).
- **Symptom.** Each repeat got `ERR outcome unknown`, long after the command had ended.
- **Cause.** An id is stored with its reply, which a pending command does not have yet.
- **Fix.** `ONCE` refuses a command of `LockingOps` before it runs. Replacing the reply later would take a new stored index, and so a migration.
- **Test.** `payees.cfg` runs the refusal, but no invariant demands it.
