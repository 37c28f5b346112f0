# A copied cluster file leaves one machine without a rotation

**Open.** Found by an independent tester (a model) of [the fix for a file that lags](bug-a-rival-cluster-file-keeps-hosts-down.md), which caused it. That fix stays, since the old bug gave every machine an ended password.

**How it showed.** A `replace` was interrupted in one folder and finished in another. A rotation from the first missed a paused machine, and exited with 3. That folder's file was copied to the machine, which then refused the new password, in 3 of 3 runs.
The next `rotate password` or `rotate finish` repaired it.

**Cause.** The file lags, since it lists an ended secret. So the machine keeps its own credentials, but takes the file's revision, and hosts exchange rosters only if their revisions differ.

**Not tried.** Keeping the lower of the two revisions.

**Test.** `TestAFileThatIsPutRightClaimsNoRotationThatItLacks`, which is expected to fail.
