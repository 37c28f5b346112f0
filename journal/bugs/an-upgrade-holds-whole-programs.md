# An upgrade holds whole programs in a host's memory

**Found by** a reading of the code, after [a like bug](a-backup-passes-the-memory-budget.md). **Still open** in part.

**Cause.** A host gets a new checker or node program compressed in one JSON request. It unpacked that whole before it wrote it, and at the upgrade's end it read the node program whole again.
For the store those have 41 and 25 MiB. Storing a program of 16 MiB allocated 35, beside the request. No host's resident size was measured.

**Fix.** Programs are unpacked and copied straight into their files. Storing two of 16 MiB and installing one now allocates under 1 MiB: `TestTheCheckerIsStoredInLittleMemory` in `process/versions`.

**What is open.** The request is still held whole, since its signature is checked first. That needs a request that streams, beside the one that earlier releases take. It was not tried. `TestAProgramsRequestIsReadInLittleMemory` is expected to fail.
