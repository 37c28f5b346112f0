# A folder that has missed an upgrade waits long for its refusal

**Open.** It costs only time. No test shows it. It came with [the fix for a disk from before an upgrade](an-old-disk-never-takes-the-version.md), which was kept, since its bug could keep a group down.

**Found by** an independent tester (a model) of that fix.

**How it shows.** After one upgrade, a second is interrupted. `upgrade --reverse` from a copy of the folder that has not seen the second is rightly refused, but after 135 s. It took 12 s before that fix.

**Cause.** `awaitLatecomers` waits whenever some host has word of the folder's version, and every upgrade now leaves that word.

**Left to try.** Do not wait for a host that has an upgrade under way.
