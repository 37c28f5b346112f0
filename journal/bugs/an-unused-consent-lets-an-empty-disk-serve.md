# A consent that came too late waived the checks of a later start

**Found by** an independent tester (a model) of the disks, in 0.5.0.

**How it showed.** `status` named a file, and the host started by itself just before the operator created it. A later start on an empty data folder gave ticket 1 after ticket 6.

**Cause.** One name served every refusal, and a host that ran never removed the file. It also waived an empty disk when it was given for a silent referee.

**Fix.** The name has a digest of the refusal, and of the receipt and witness, which each boot changes. A running host's has the time of its start. The old name counts only with the content that `up --revive` writes.

**Test.** `TestAConsentOverrulesOnlyTheRefusalThatNamedIt`.
