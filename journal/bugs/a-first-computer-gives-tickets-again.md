# A lone node served its old state on a computer that its host had left

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** An image of a machine's disk gave tickets 3 to 7 on a second computer. The first, which had not rebooted, then gave ticket 3 again.

**Cause.** A host with a witness asked no referee. Lives are compared only on links, of which a lone node has none.

**Fix.** Such a host asks at each start. With a witness it needs one answer, and gives the others a second. It asks a silent referee before it first tells it a position, and stops if that one refutes its log.

**The referees may differ.** The second computer may have confirmed with one referee, and the first reach only the other. To wait for both would keep each killed host down while a neighbour is dead.
But the second computer had both answers before it booted. So a referee notes such a start, in a spare byte of the position that it keeps, and the next position clears it. A host that meets the note does not go by its witness, and is noted itself.
Groups of several nodes that arm no witness now ask at each start too. With a witness they boot meanwhile, and only their writes wait: to wait before the boot broke `--absent`, and the states of a change of design.

**Wrong guesses.** The model in `sealmodel` broke the first version. A referee that knew no position noted nothing, and a host that met a note asked all referees without leaving its own. Then 2 walks of 10,000 failed with five nodes, and 46 with three.

**Cost.** A flush at each referee for each start after a reboot. A host that is killed before its first position has reached them needs them all again.

**Tests.** `TestALoneNodeDoesNotServeOnAComputerThatItHasLeft`, `TestAFormerComputerIsNotClearedByARefereeThatMissedTheWrites`, `TestANodeOfTwoConfirmsNothingOnAComputerThatItHasLeft`, and the model's flaw `noContest`.
