# A repair strands the last copy of a group's data

**Found by** a tester who wrote none of [repair](../repair.md), on three loopback machines and a spare.

**How it shows.** m1 is off for `repair_after`, and its node is given to the spare. Before that has a copy, m2 and m3 lose their disks. m1 then returns with a whole disk.
`status` shows it as a spare, so `trust` cannot name its node. Trusting the others gives an empty store. With repair off, the same faults and a `trust` of m1's node kept the key.

The returned machine did not keep its copy either. In a run with 200 MB of values and `retain_mib = 64`, its data folder was down to 62 MB within 20 s of its start.

**Cause.** A repair takes the node from its machine when the rebuilding begins, and nothing can take that back. The old host then runs without nodes, and drops its log's old files as any host does.

**The first fix** set the nodes' files aside while the cluster file said that they were being rebuilt, and deleted them afterwards. An operator had to copy them by hand. It left four ways to lose them:

- A `trust` of the empty nodes let the resize end, and the copy was deleted without a word.
- A machine that returned after the resize had ended set nothing aside.
- A closed host's folder was deleted whole, and so was an untaken parcel at the next move.
- The copy lacked the log's shadows, which after a power cut may alone have the last flush.

**Fix.** One rule: a host never deletes data that no heir has taken. Before a boot, and before a closed host is cleared away, it sets its log aside if that last ran with a node that has left without a parcel.

`instep reclaim` has the new host fetch that copy, or the untaken parcel, as in a move: after the same fence, but without the witness. So its nodes boot as on any old disk, and `trust` can name them. The old host stays fenced, and keeps the copy.
Each request is good for one attempt and is not stored, so a host whose parent dies again can still start blank. `status` gives the command, and `trust` warns of a copy that it leaves out, with or without `--accept-loss`.
A warning was not enough: a trial with two groups named the wrong node after `reclaim`, and opened one of them empty. So `trust` refused to leave out a reclaimed node that had applied the most.
A second tester found the reverse, with five replicas. `status` advised the copy, at entry 102, while another recovering node had 203. A `trust` of the copy and two empty nodes lost 100 confirmed writes without a warning.
Now `trust` refuses to leave out the fullest node, whichever that is, of any group with a running node that is being rebuilt.

A warning that comes with `--accept-loss` is too late, so `trust` also refuses while the removed machine runs and offers a copy that has not been fetched. For one that is off it waits a few seconds, and can then only warn.

| Option | Why not. None was built. |
| --- | --- |
| Delete the copy unless a `trust` came between | The machine may be off meanwhile, so the cluster file would need a record of each `trust`. That cannot be changed without a majority of the machines. |
| Call the repair off | The fence would have to be lifted. |
| Let the old host wait, unbooted | `restart`, an upgrade and `verify` all ask things of a running host. |
| Fetch the copy unasked | It is a disk that is known to be old, and could open a group without later writes. |
| Replace the log of a new host that has booted | Its nodes share that log, and one of them may have the last copy of another group. |

**Cost.** The files are hard links, but for the last segment and the shadows. They hold their space until an operator deletes them, and a host that cannot set them aside does not start.

**Limits.** A new host that has booted needs its folder moved away by hand. No command uses a copy once the resize has ended, or after the new host's machine was removed in turn.
A design that does not report whether it serves starts blank at once, so `reclaim` comes too late for it. `Move.tla` has no step for `reclaim`.

**Tests.** In `e2e/resize`: `TestARepairedMachineThatReturnsWithTheLastCopyCanBeTrusted`, from a log and from a parcel; `TestTheLastCopyCanBeTakenFromARepairedMachine`, with 100 MB of values; and `TestATrustWithoutTheLastCopyWarnsAndLeavesIt`.
`kept_test.go` in package `handover` has the fence, failed calls, shadows, closed hosts and later moves.
`reclaim_test.go` in package `cluster` has the refusals.
