# One client that did not read made most writes suspect after a kill of the proxy

**Found by** an independent reviewer (a model), in [the record of long pipelines](a-killed-proxy-forgets-a-long-pipeline.md). No release has it.

**How it showed.** One client wrote once and left 15 MB unread, beside 14,000 writes a second. After 60 s and a kill, 825 of 1,000 new writes were refused.

**Cause.** The record kept every client's writes from the start of the oldest long pipeline, and so filled up.

**Fix.** Each client remembers the hashes of the writes that it may resend. Once it has been stuck for 5 s, those are noted again every second, and the others' expire.

**Test.** `TestAClientThatDoesNotReadKeepsOnlyItsOwnWritesOnRecord`.

**Cost.** 16 bytes for each write of the last 6 s, up to 65,536 for a client. One that is stuck with more still holds back the whole record, as does a pipeline that is still being sent.
