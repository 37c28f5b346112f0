# A returning machine undid a rotation that had exited with 0

**Found by** [an independent tester](../accepting-the-fixes.md) (a model), on three loopback machines.

**How it showed.** Three tries of `rotate certificate --cert A` reached only m3, and exited with 3. While m3 was off, the others got certificate B and a new password, with exit code 0.
When m3 returned, all went back to A and the old password. `rotate finish` then exited with 0, and only the old password worked.

**Cause.** The higher number of rotation wins, and each try had raised m3's. [The earlier fix](a-lost-hosts-certificate-comes-back.md) covers only a machine that stays lost.
That sufficed until `rotate` came to [finish without a dead machine](../absent-machines.md).

**Fix.** A rotation that hears most machines, but not all, skips a million numbers. No format changed. The same steps then ended with B and the new password.

**Dropped.** Refusing a rotation that only a minority hears. That is simpler, but the machines that are left could then not change a leaked password.

**Test.** `TestTriesThatAMinorityTookDoNotUndoALaterRotation`. Two tests of rival tries need a tie, which a majority's try no longer gives. Their second try now reaches one machine, and their assertions are the same.

## A try that was cut off

Skipping numbers left a hole, which the manual listed as a limit. A try that heard a majority, and was cut off before a majority had taken it, skipped as many numbers, and could tie with or outrank a later one. So could a minority's tries against the certificate that `replace` or `resize` renews.

**Fix.** A change of the credentials takes its number from a ballot that most machines have promised, as for [a move](one-cut-link-makes-two-rival-repairs.md). Ballots are a million apart, and a try without a majority adds one. That replaced the skipping.

**Test.** `TestARotationThatWasCutOffDoesNotUndoALaterOne`.

**Cost.** One more call and one flushed file on each machine with nodes, for each step. The numbers of rotations are now about 10^15. Hosts of 0.5.0 keep no promises, so with those the number comes from the tool's clock. Two `rotate` commands at once are still not ordered.
