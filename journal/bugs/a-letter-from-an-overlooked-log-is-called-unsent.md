# A letter from an overlooked log was called unsent

**Found by** an independent tester (a model) of the promises, by reading. It had seen `status` say `fail` once, after a minute of overlapping power cuts and lost disks. `verify` said `gaps` two seconds later.
The failure's reason was not kept, so **it is not known that this was its cause.**

**Cause.** A keeper may have heard of a log that [the checks before it never saw](checkers-after-a-partition.md). That is a gap, but it was not among those that explain a letter without a sending.
It is also noted at only one of the host's nodes, and at a time when the log had already begun.

**Fix.** Such a gap explains a missing sending of any node of that host, at any time, unless the letter's tag is wrong. The verdict is then `gaps`.

**Test.** `TestALetterMayBeOfALogThatTheChecksOverlooked`.
