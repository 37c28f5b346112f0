# Of two restores of one file, one is refused for other data

**Found by** a test that failed once on a busy machine.

**How it shows.** One of them ended with `the cluster has other data`, though the cluster had just the file.

**Cause.** The groups are not asked at one moment. It saw one with its own old claim, and the other as the second restore had finished it.

**Fix.** An attempt begins by asking until two rounds agree on each group's run.

**Test.** `TestTwoRestoresOfOneFileBothEnd`, which shows it only by chance.
