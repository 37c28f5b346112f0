# A change that is named after its command loses writes

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** With `NewCommands == <<"incrby">>`, a checked upgrade exits with 0. Of 2,440 confirmed deposits by `FCALL once`, 23 are lost.

**Cause.** A name in that list is both a change for `Since` and an op that is held back. New followers skipped the wrapped `incrby` that the old leader ran.

**Fix.** `upgrade` and `up` refuse, also with `--unchecked`, two versions of which one lists a name that the other has as an op: of a declared request, an alarm, a message or the library.
That holds for the way back too, where the replicas would differ likewise.

**What else was weighed.** To refuse every string of the old program would be simpler, but would bar new commands such as `limit` or `vote`, which only the library's own messages spell.

**Cost.** A cluster that already has such a name must keep it.

**Test.** `TestAChangeMayNotHaveTheNameOfAnOldOp`.
