# The consent to a copy outlives its start

**Open in part.** It loses confirmed data.

**Found by** an independent tester (a model), who reviewed [the wait for referees](a-consent-is-spent-before-the-referee-answers.md).

**How it shows.** A copy of a machine's folder is refused, and the operator creates the file that the refusal names. The host is next started with its data folder not mounted. It boots blank without asking, and gives ticket 1 after ticket 3.

**Cause.** Only a boot removes that file or changes its name, and the file waives every loss of the start that finds it.

**Fixed.** The first version of that wait put the boot off for as long as the referees were down, so the file met any later loss. If the original had served on another computer meanwhile, the copy gave ticket 4 after ticket 9.
A start with such a file now boots at once, as it did before. `TestTheConsentToACopyIsSpentThoughTheRefereeIsDown` in `ops/cluster` fails if it waits.

**Open.** A data folder that goes missing between the refusal and the next start is still accepted. `TestTheConsentToACopyAcceptsNoEmptyDisk` is expected to fail.

**Not tried.** To name the file after the end of the log in the folder as well, so that it fits no other. A copy is refused before its log is read, and there was no time to have that change reviewed.
