# Recovery by replay

The starting design had one log hold both the recording and the durable writes, with each write referring
back to the recorded bytes. We chose instead, before any of the runtime was written, to log no durable
writes at all. A step is deterministic given its recorded choices and answers, so recovery loads a checkpoint
and runs the steps again with the generated code. Redo records were not built, so there is no measured comparison.

What it gives:

- A value is on disk once per node, in the event that read it.
- There is no second encoding of edits to write, test and keep in step with the first.
- A design can trim its in-memory log at will. The disk's log is cut by checkpoints alone.
- Every restart checks the generated code against its own recording, through the digests.

What it costs:

- Only the program that wrote a log's tail can replay it. An upgrade must first settle the log into checkpoints.
- Checkpoints hold volatile state too, and recovery replays reads that changed nothing durable.

## The witness names the last write, not the last flush

The plan was a witness that names the last flush. Then a copy of a data folder taken after the last flush, and
restored later, boots `intact`. That is safe, but its recording has lost events with nothing to say so, and the trace
checker would have to call it a gap after a kill. The witness is a shared mapping, so a store for each block costs no
system call. It now names the last block written, by position and chained checksum. The checksum also tells apart two
histories of one log that have the same length.
