# restore refuses a copy of the folder from before an upgrade (minor)

**Found by** an independent tester (a model) of the fixes. It is open, and has no test yet.
backups.md: "Both work from any copy of the cluster's folder". A file with one id, restored from a copy made before the last upgrade, gets "this folder does not know the design that the cluster runs". The tool of 0.5.0 restored the same file from the same copy. Seen once by hand; a script has those steps but was not itself run.
**Cause.** cmd/instep/backup.go:131, internal/ops/backup/contents.go:113. By reading, `backup` from such a copy exits with 0 and writes no `tables`, so a later restore of that file makes no check of shapes.
**A fix that is yet to be tried.** Ask a host for its design, or change the manual and refuse that backup for a design with tables.
