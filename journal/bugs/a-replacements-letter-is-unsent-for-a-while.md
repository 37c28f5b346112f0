# A replacement's letter was called unsent while the old machine ran on

It was a false failure, found by reading, and seen only in the simulator.

**How it showed.** A machine is replaced while it still runs, and its stream to a checker that has not heard of the replacement stays live. Another group reads a letter from the new machine.
`verify` and `status` then said that no group sent it. After two minutes that became the stored verdict.

**Cause.** The old machine's copy has gone past the read, and has no such life. A message within a group is then contested, and the checker asks its reader which machine it knows. Letters had no contest, since their readers may have another checker.

**Fix.** A report names the nodes whose events come from a copy, with the generation of the machine that streams it. A letter from a life that such a copy lacks is a gap.
Whoever gives the verdict then asks the reader's host. If that knows of no later machine, the life is invented, and the run fails. A checker asks after 15 s, and `verify` and `status` at once.

A host did not count among those that it had met one which only sends it letters. It does now, or its answer would have been wrong where groups share no machine.
To call each unknown life a gap without asking would have excused an invented one on every running cluster.

**Tests.** `TestTheLettersOfAReplacementWhileTheOldMachineRunsOn` and `TestAnInventedLifeFailsWhileItsSendersStreamGoesOn`, each with one checker and with two. Neither runs real hosts. `TestAHostHasMetTheSenderOfALetter` has the answer.

**Cost.** An invented life is a gap, and not yet a failure, while its reader's host or its sender's stream is down. A checker of an earlier release names no copies, so its letters are judged as before.
