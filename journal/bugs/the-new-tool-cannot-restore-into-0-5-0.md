# The new tool cannot restore into a cluster of 0.5.0 (new in a5ed5cce)

**Found by** an independent tester (a model) of the fixes. It is open, and has no test yet.

- **Promise.** docs/backups.md: `restore` loads a backup into a running, empty cluster.
- **Do.** Install the new tool, and restore into nodes that still run 0.5.0.
- **Expected.** Restored, as by the old tool (the control). **Got.** Exit 2, `group 0: wrong number of arguments for 'backup.claim' command`.
- **Cause.** internal/ops/backup/restore.go:226 sends `BACKUP.CLAIM run TIME t`, which 0.5.0 does not declare. By reading, nor does a design that declares its own claim without `time`.
- **A fix that is yet to be tried.** Claim again without `TIME` after that error.
- **How often.** In the probe that found it, and again with a script. The control was right.
