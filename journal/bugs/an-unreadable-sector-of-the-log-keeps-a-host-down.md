# An unreadable sector near the log's end kept a host down

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** The host stopped at each start, as it wrote its last blocks again.

**Cause.** It wrote only the known part of a page, for which the kernel must read the page.

**Fix.** If that fails, and the page cannot be read, it is written whole.

**Test.** `TestAPageThatCannotBeReadKeepsNoLogShut`.

**Rejected.** Always to write whole pages. A read that goes wrong only once would then destroy good blocks.
