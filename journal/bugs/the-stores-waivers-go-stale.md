# The checked upgrade from each released store exited with 3 again

**Found by** a reading of the store's changes, and shown by `internal/selftest/releases` with `-upgrades`. From 277547b0, 16 edits and two limits were not seen, and had no waiver.

**Cause.** An edit's id lapses when its code changes, and a limit's when any edit does. The store had changed since [its waivers were listed](older-release-refused-as-unsafe.md), and only a search of many minutes said so, which CI does not run.

**Fix.** The store now names every edit and limit since each release, by module, with reasons from a reading of the differences. Which ones a search sees depends on its length and on luck, so a list of the missed ones can be kept right only by searching.
The full list needs no search, and `TestTheStoreWaivesWhatHasChangedSinceEachRelease` compares it in CI. It takes about 20 s of processor time.
The way back to 277547b0 has other ids, which the real upgrade showed by refusing it. Those are listed too.

**Seen.** At `--effort 0.03` the searches pass from all three releases, and back to 277547b0. Three real nodes of 277547b0 took the checked upgrade, to the store of one commit earlier, in 18 minutes of processor time. They kept their data, and `verify` passed.
After the last change of the store, the searches passed at `--effort 0.03` from all four releases and back to the last two, and at 0.2 from 262fd4c. They have not been run to their end at the default effort.

**Cost.** The store's own upgrades now rest wholly on the searches for violations, and on that reading. Before, about a quarter of the edits had to be seen. An edit of your own must still be seen.

**What the test does not cover.** A violation in a mixed model, or a changed constant that no model shows. Those still need `-upgrades`.

**Since then.** 0b38d713 replaced that test by `TestTheStoreAcceptsItsEditsSinceTheLastRelease`, which covers one release and not four.
