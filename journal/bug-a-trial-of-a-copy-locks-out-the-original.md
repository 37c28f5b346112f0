# A trial of a copy locks out its original

**Found by** an independent tester (a model) of the fix for [a moved folder](bug-a-moved-folders-original-still-starts.md). The advice is mended, and the refusal is **open.**

**How it showed.** A copy of a folder of `tickets` was tried on the same machine without its notes, as the manual and the refusals advised. The untouched original was then refused as old, until a reboot.

**Cause.** Copies share their witnesses, and the trial moves them on. The advice did not say so.

**What was changed.** The manual and the refusals now say to delete the witnesses too, whenever one changes between the folders.

**Why it is open.** The shared witness is also what shows that a folder is old. Nothing in it tells a trial from a move. No fix was built.

**Tests,** in `ops/cluster`. `TestTheAdviceAfterATrialHelpsWithoutAReboot` failed before. `TestATrialOfACopyLeavesItsOriginalAbleToStart` is expected to fail.
