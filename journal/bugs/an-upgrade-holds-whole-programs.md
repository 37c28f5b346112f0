# An upgrade holds whole programs in a host's memory

**Found by** a reading of the code, after [a like bug](a-backup-passes-the-memory-budget.md).

**Cause.** A host gets a new checker or node program compressed in one JSON request. It unpacked that whole before it wrote it, and at the upgrade's end it read the node program whole again.
For the store those have 41 and 25 MiB. Storing a program of 16 MiB allocated 35, beside the request. No host's resident size was measured.

**Fix.** Programs are unpacked and copied straight into their files. Storing two of 16 MiB and installing one now allocates under 1 MiB: `TestTheCheckerIsStoredInLittleMemory` in `process/versions`.

**The request.** That was still held whole, since its signature is checked first. A program now travels in signed pieces of 1 MiB, which the host collects in `run/host-N.pieces`. The request that stores it names their checksum. Hosts of earlier releases get it whole.
For a random program of 64 MiB, a host's peak resident size grew by 395 MiB before, and by 41 after (one run each, with no budget, so mostly garbage).

**Cost.** Two round trips for each MiB.

**Tests.** `TestAnUploadComesInPiecesAndTakesNoMoreMemoryForMoreMachines` and `TestPiecesOfAnotherProgramAreRefused`. They replace one that decoded a whole request, and was expected to fail.
