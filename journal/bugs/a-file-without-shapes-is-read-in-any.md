# A file without shapes is read in any

**Found by** a model that reviewed [the check of shapes](a-restore-reads-rows-in-another-shape.md).

**How it shows.** A backup of 0.5.0 goes into a bank with a renamed field, and the held amount and the credit limit change places. The tool only printed a note.

**Cause.** Such a file has no `tables`, and rows have no names of fields.

**Fix.** `restore` refuses rows of a declared table unless it knows their shape. `--from DESIGN` gives that. Without the flag, the three tables of 0.5.0's store and bank are taken to have the shapes that they had there, so those files restore as before.
Trying to decode the rows would not do: the swapped fields are both integers.

**What is left.** A design of 0.5.0 that kept one of those three names, and changed its shape, is not told from the stock one if it is restored into that without the flag. Nothing in the file shows it.

**Cost.** A file of 0.5.0 with tables of one's own needs the flag.

**Tests.** `TestAFileWithoutShapesNeedsItsDesignUnlessThatIsAStockOne` and `TestTheStockDesignsStillReadTheirReleasedShapes`.
