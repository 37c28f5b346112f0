# A replacement's letter is called unsent while the old machine runs on

**Open.** It is a false failure, found by reading, and seen only in the simulator.

**How it shows.** A machine is replaced while it still runs, and its stream to a checker that has not heard of the replacement stays live. Another group reads a letter from the new machine.
`verify` then says that no group sent it. It passes once the checker has the new machine's log.

**Cause.** The old machine's copy has gone past the read, and has no such life. A message within a group is then contested, and the checker asks its reader which machine it knows. Letters have no contest, since their readers may have another checker.

**What bounds it.** If the new node's own group has read its messages, their contest becomes a gap after a minute, and then so does the letter. That is so in the store, where only a leader sends letters.
Otherwise a checker that has both groups ends with the failure after two minutes.

**Why it stays.** Calling each unknown life a gap while its node's copy is live would excuse an invented life on every running cluster. A sound fix asks the reader's host which machine it knows, also when reports are joined, so those would need each stream's generation.

**What to do.** Stop the old machine, and run `verify` again.

**Tests.** `TestTheLettersOfAReplacementWhileTheOldMachineRunsOn` is expected to fail. `TestALetterMayBeOfAReplacementThatNoKeeperHasHeardOf` has the gap.
