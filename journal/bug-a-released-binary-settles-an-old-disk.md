# The change away from 262fd4c accepts an old disk

**Open. Found by** a reading of [an earlier fix](bug-changed-design-skips-old-disk-refusal.md) (by a model), and then shown on a real node.

**How it showed.** A `tickets` of 262fd4c gave tickets 1 to 3 and was stopped. Its data folder was replaced by a copy from after ticket 1. Today's `up DESIGN` exited with 0, the node gave ticket 2 again, and `verify` passed with a lost tail.
`up` without a design refuses that disk, and so does the same change from 277547b0.

**Cause.** Before a conversion, the binary that wrote a log settles it. That of 262fd4c does so without asking whether the design can bear a loss, and writes a new witness, which the new binary then believes.

**Why it is open.** Nothing was tried. The new binary would have to judge the disk by its witness before the old one runs, for the needs of a design that it does not have.

**Until then,** if a data folder has been put back, run `instep up --dir D` before the change. The store is not affected, since it learns of an old disk through `Boot`.

**Test.** `TestAnOldDiskIsRefusedThoughItsOwnBinaryWouldSettleIt` in `ops/cluster` is expected to fail. A script stands for the old binary there.
