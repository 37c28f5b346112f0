# Peers whose disks were full forgot a host's first computer

**Found by** following up [a larger bug](a-first-computer-counts-again.md).

**How it showed.** A host ran on a second computer. No peer could write that to its disk, which was full, and then all of them lost power. The first computer, which had not rebooted, was let in, and was sure of its old disk.
That alone loses nothing, since the group then waits for all its nodes. If the second computer, not rebooted either, later takes the first's place again, it lacks what that has confirmed. This last step was reasoned, and not run.

**Cause.** The note of the peers' lives was replaced by a new file, which needs free blocks.

**Fix.** Once a host has met a peer, it fills two spare files with zeros. If the note cannot be replaced, it goes into those in place and in turn, with a number and a checksum, so a torn write leaves the one before.
They have room for all 1,000 lives that are kept of each peer: 68 kB a peer, or 272 kB in a group of five. Both are written in the background.

| Option | Why not |
| --- | --- |
| Refuse a new life until it is flushed | A full or slow disk would keep a host out after each reboot, which is far commoner. |
| Reserve room for a few lives | A host whose own disk is full draws one at each start. |
| Keep the note only in the two files | A host that went back to the release before would forget it. |
| Append each new life to one file | A power cut may garble the whole page, with the earlier lives. |

**The rest.** No peer had stored the life in the moment before their flushes ended, or if all their disks were full and took no write in place, as with Btrfs and ZFS.
So a host that has learned of a life now holds the outputs of its flushes until it has stored that. No handshake waits, and no loop. A host that cannot store it confirms nothing, and `status` says to make room.
To refuse the link until then was weighed: the acceptor knows a life to be genuine only once the dialer has begun to send. `TestLivesCountAsStoredOnlyOnceTheDiskHasThem` tests the rule, and no test has such a file system.

**Tests.** `TestAFirstComputerStaysOutAfterAPowerCutOfFullDisks`, in the audit, keeps `run/` on ext4, fills that to the last block, and cuts its power. Without the fix, the group served with the first computer.
Its earlier form deleted the notes and filled no disk, so it could not tell a fix from another name for the file. `spare_test.go` in `freshness` has torn writes and the size.

## Review

An independent tester (a model) reviewed the fix and the new test.

**Is the test as strict?** Yes. It still requires a minute without service. It now also judges the clients' record, and ends with the group mended. With only the write to the spare taken out, it failed three runs of three.
Unlike the old one, it is skipped without the right to mount. The retry in `cutPower` eases nothing: the drive is shut down before the first try, and a mount that stays busy still fails the test.

**Can it fail by chance?** It did, in one run of eight: the drive was no longer full at the power cut. A host replaces `.flushed.seal` and rewrites `.cgroups` as it starts, and each frees a block.
In one of 48 shorter rounds, a peer took that block for its note. So the test now boots the second computer, cut off, before it fills the drive, and no block changed hands in 80 rounds.
Those showed that running hosts replace `.flushed.seal` too, so the test also holds those files by hard links. Its limits and its load are unchanged, and it passed eight runs of eight.

**Does it lengthen the audit?** It took 77 s, of which 67 s are waits that the old one left early, since it failed. It runs beside the others, so it can add a minute if it starts late. The whole audit was not timed.

**Cost.** In eight fresh plans of 5 to 1,000 machines, with up to 8,000 hosts, no host had more than four peers, so each reserves 272 kB. A resized cluster was not measured, and room for a former peer is never given back.
On a busy machine, the first flush took 4 to 22 ms, a later one 2 to 9 ms, and the reading at a start up to 2 ms. No reply waits for the spares while the note fits. A host that lacks room for them keeps what it has got, and leaves no seal; that was read, and not run.

**Damage.** Each of 20,000 cut or garbled spares gave the last note or the one before.
After a power cut, lives that only a spare had were not written to the plain file, which is all that the release before reads. They now are: `TestLivesThatOnlyTheSpareHasAreFlushedAgain`.

A third reader checked the reviewer's changes to this test and to `TestStatusAdvisesBesideAFirstComputer`. The drive is still full before any peer meets the second computer, and no limit or assertion was dropped.
