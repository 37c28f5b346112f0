# Two runs of `trust` that know nothing of each other can begin the same era

Found by a reading of [the fix that gave eras their tags](bug-trust-is-ordered-by-a-clock.md). It has not been shown on real nodes.

**Cause.** A run that reaches only emptied disks, from a folder that has no record of the earlier run, draws one of 9,999 tags. If the earlier run knew of none either, the two eras differ in the tag alone.
With the same tag, a node of the first history can return and overwrite what was acknowledged in the second.

**Open.** `TestUnconnectedRunsBeginDifferentEras` is expected to fail. Nothing connects the two runs, so only a wider tag helps.
A term must fit in 53 bits, and its digits are all in use. Wider tags would change the meaning of stored terms, or need a stored variable and a field in every message. Neither was tried.

The limit of 900 runs has the same cause. It is no bug: `trust` refuses the next run before it changes anything.
