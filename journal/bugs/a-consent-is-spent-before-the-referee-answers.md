# A consent is spent before the referee answers

**Open.** It costs a second consent, and no data.

**Found by** CI, when `TestAHostStartsOnACopyOfItsDiskFromBeforeAnUpgrade` failed once on a busy machine.

**How it shows.** A host starts on a disk from before an upgrade, and the loss has been accepted. Its referee starts a moment later. The host boots, stops, and asks for consent to the same loss.

**Cause.** The old version settles the log, which makes a witness. A host with a witness may boot before its referees answer, and that boot spends the consent. The referee's proof then finds none.

**Not tried.** To keep the consent until the comparison ends. It must then not cover a later loss, and there was no time to have that reviewed.

**Tests.** The test had started both machines at once, so chance chose the order. It now starts the referee first. `TestAConsentLastsUntilTheRefereeAnswers` has the other order, is expected to fail, and requires the same data after the second consent.
An independent reviewer (a model) approved that by reading. It noted that a referee which runs, but takes over a second to answer, would still fail the first test.
