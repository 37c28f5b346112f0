# A lone node served its old state on a computer that its host had left

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** An image of a machine's disk gave tickets 3 to 7 on a second computer. The first, which had not rebooted, then gave ticket 3 again.

**Cause.** A host with a witness asked no referee. Lives are compared only on links, of which a lone node has none.

**Fix.** Such a host asks at each start. With a witness it needs one answer, and gives the others a second. It asks a silent referee before it first tells it a position, and stops if that one refutes its log.

**Test.** `TestALoneNodeDoesNotServeOnAComputerThatItHasLeft`.

**Left.** If the second computer reached only one referee, and the first reaches only the other, it serves until it reaches both. To wait for both would keep each killed host down while a neighbour is dead.
