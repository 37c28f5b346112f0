# `replace` said "fenced" of a dead replacement's own address

**Found by** a reading of [an earlier fix](bug-replace-at-the-same-address-claims-a-fence.md), and shown on real hosts.

**How it showed.** A replacement machine died, and all others restarted. `replace` with its address then passed for a repeated run. Only the last line of the text said that nothing at that address was fenced, and `--json` had just `"fenced": true`.

**Cause.** A host knew only whom it had met since it started.

**Fix.** A machine notes in `run/` each replacement that its hosts have met, so `replace` refuses that address as it did before the restarts. For a true repeat, `--json` lists the machines as `unmoved`.

**What is left.** The note is made within a second of the meeting, or at a stop. It is missing if every peer is killed in that second and never meets the machine again, or if an earlier release met it.
That is **open**, and `TestADeadReplacementOfWhichNoPeerHasANoteIsNotSaidToBeFenced` is expected to fail. Without a note, the run looks like a repeat for a machine that has yet to start.
A peer would have to flush its note before it takes the link. That was not tried.

**Test.** `TestAMachineIsNotReplacedAtItsOwnAddress` in `ops/cluster`, whose last step failed before. **Cost.** An empty file for each replaced host.
