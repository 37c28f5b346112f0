# The checked upgrade from each released store exited with 3 again

**Found by** a reading of the store's changes, and shown by `internal/selftest/releases` with `-upgrades`. From 277547b0, 16 edits and two limits were not seen, and had no waiver.

**Cause.** An edit's id lapses when its code changes, and a limit's when any edit does. The store had changed since [its waivers were listed](bug-older-release-refused-as-unsafe.md), and only a search of many minutes said so, which CI does not run.

**Fix.** The store now names every edit and limit since each release, by module, with reasons from a reading of the differences. Which ones a search sees depends on its length and on luck, so a list of the missed ones can be kept right only by searching.
The full list needs no search, and `TestTheStoreWaivesWhatHasChangedSinceEachRelease` compares it in CI. It failed for all three releases before.

**Cost.** The store's own upgrades now rest wholly on the searches for violations, and on that reading. Before, about a quarter of the edits had to be seen. An edit of your own must still be seen.

**What the test does not cover.** A violation in a mixed model, or a changed constant that no model shows. Those still need `-upgrades`.
