# A replaced machine did not stop if it had joined

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It ran on for the minute that was watched, with its nodes fenced.

**Cause.** A host looked the caller up in the cluster file of its own start, which lacks later hosts. So it answered 401, which the caller ignores, and not 410.

**Fix.** It uses the present file.

**Test.** `TestAReplacedMachineKeepsNoPower`.
