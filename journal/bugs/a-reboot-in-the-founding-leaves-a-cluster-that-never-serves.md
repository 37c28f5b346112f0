# A reboot in the founding left a cluster that never served

**Found by** an independent tester (a model), on three machines.

**How it showed.** One machine had been founded. The other two rebooted before their first steps, and got `--found` again, as the manual says. Both then counted as having lost their disks, and no group served.

**Cause.** A reboot takes the ticket, and the first machine had seen the earlier one.

**Fix.** Each ticket begins with a name that the disk keeps until its first boot. A referee takes a later ticket of that disk if it has had neither a link nor a position from the host.
It stores both before it confirms anything that rests on them, so a snapshot from the founding is still refused, and a wiped disk has another name.

| Option | Why not |
| --- | --- |
| Found in two rounds | Some host still boots first, and the others can reboot just then. |
| Draw the same ticket again | A snapshot would bring it back. |

**Left.** A machine that starts without `--found` after that reboot is blank. So is one whose referee keeps nothing, since that remembers no links.

**Test.** `TestMachinesThatRebootInTheFoundingAreFoundedAgainUnlessTheyHaveTakenPart`.
