# A resend that was refused behind a read denied a write that had run

**Found by** a reader of the code (a model). No release has it.

**How it showed.** 32 callers shared go-redis's `AutoPipeline` in full-duplex mode, on 20 keys, and their connection was cut every 100 ms. Of 10,163 writes with ids, 3 got a plain `ERR` though `FCALL outcome` had their replies.
The manual has a program take such an error for final.

**Cause.** The first attempt ran. The library then resent it behind another caller's read, and [the refusal of that](a-resent-pipeline-with-ids-reads-its-later-writes.md) did not go through `denial`, as if every attempt would get it.

**Fix.** It is now `ERR outcome unknown`, with the same reason. Its code is still `ERR`, at which no library resends.

**Ruled out.** Later commands of the pipeline run, as they do behind `OOM` or `NOFUNDS`. None can pass the refused write, since that attempt never runs, and later writes of the read's slot are refused too.

**Test.** `TestAWriteThatIsResentBehindAReadIsNotDenied`.

**Cost.** A program that repeats its own pipeline of a read and a write at each `outcome unknown` gets the same error each time. Its text says what to change.
