# A consent was spent before the referee answered

It cost a second consent, and no data.

**Found by** CI, when `TestAHostStartsOnACopyOfItsDiskFromBeforeAnUpgrade` failed once on a busy machine.

**How it showed.** A host started on a disk from before an upgrade, and the loss had been accepted. Its referee started a moment later, or took over a second to answer. The host booted, stopped, and asked for consent to the same loss.

**Cause.** The old version settles the log, which makes a witness. A host with a witness may boot before its referees answer, and that boot spent the consent. The referee's proof then found none.
A host without a witness did the same: it took a consent from before its start for leave to do without referees that it had asked once.

**Fix.** A start that has the tool's consent does not boot until it finds the loss, or has reached as many referees as must hear of a flush. With fewer it could take no step anyway.
The consent is still taken from its file as the process starts, and ends with that process or its boot. A referee that refuses counts as reached, or hosts with empty disks would wait for each other.

**A first version lost data.** It also let a start wait whose consent was a file that a refusal had named. An independent tester (a model) showed [what that did](the-consent-to-a-copy-outlives-its-start.md), and proposed the narrower rule. With it, each of that tester's three runs was refused.

**Dropped.** Keeping the consent past the boot. The boot takes the lost position for its clock and its record of the loss, so a late proof needs another start, and a consent that outlives its process could meet another disk.

**Cost.** A host with the tool's consent whose referees are gone for good needs one more file, which `status` names.

**Left.** If half of the referees have answered, or `old_disks` is 0, the host boots as before. One that then [names a further loss](a-returning-referee-stops-a-node-for-an-accepted-loss.md) needs a new consent.

**Tests.** `TestAConsentLastsUntilTheRefereeAnswers` in `e2e`. In `ops/cluster`: `TestAStartWithConsentWaitsForItsReferee`, `TestAConsentEndsWithTheStartThatWaited`, `TestAStartWithConsentCanBeToldToDoWithoutItsReferee`, and `TestEmptyDisksWithConsentDoNotWaitForEachOther`, which passes without the fix too.
