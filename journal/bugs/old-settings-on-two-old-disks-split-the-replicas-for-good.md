# Two old disks used their earlier `old_disks`, and the replicas then differed for good

**Found by** an independent tester (a model) of the operator's tools, in 0.5.0.

**How it showed.** Five machines had `old_disks = 0`. One died and was removed, and `set old_disks=2` exited with 0. After a power cut, two disks went back to before all that, and the removed machine was switched on with them.
The three elected a leader, gave an old value and confirmed a write, though a fourth machine was up and knew better (5 of 12 starts). Afterwards five `sure` replicas held different data.

**Cause.** A host took part with the settings on its disk. Only its supervisor looked for later ones, at one random host every 3 s.

**Fix.** A host asks all its peers before it opens its disk, and saves the settings that it has missed (`serve/compare.go`). Its nodes get the order `old_disks` only once a majority of their group has been heard.
If a later value is heard after that, they get it at once, as the gateway gets `strict_writes`.
A peer that has a later secret shows no settings, so its refusal says how late its secret is. A host that hears this takes no password, and allows for the most old disks.
The same round of questions ends a password that a majority of earlier files would [bring back](an-earlier-cluster-file-revives-a-password.md), if any other machine of the group is up.

**A wrong guess.** Sending the settings with the comparison of credentials looked enough. But a removal now renews the secret, so in this very case the comparison is refused.

**If nobody else answers.** If no other machine of the group answers, the three still serve. All that they can see is what three whole disks see after a power cut with `old_disks = 0`, where they must serve.
So no rule of theirs can tell the two apart. Without a removed machine this cannot happen, since old disks are then a minority.
The mistake is thus the exit code 0 of `set`, which promised what the tool cannot know. It now saves the value, names the machines that have left, and exits with 3 until the operator vouches that their folders are gone.
It does so whenever they and that many old disks are a majority, even if the value does not rise: the usual way here is a `set` that waits for a dead machine, its removal, and the same `set` again.
The tester's script requires 0 of that `set` while it keeps the removed disk, so it now fails in its set-up. The first test below takes the same steps.

**Tests.** `TestEarlierDisksHeedOneMachineThatKnowsBetter`, `TestAHostStartsWithTheSettingsThatItsDiskHasLost`, `TestOldDisksIsNotInForceWhileARemovedMachineHasItsFolder`.

**Cost.** A host starts up to 2 s later while a peer hangs, or its packets are lost. A comparison has one more field, and a refusal one more header; 0.5.0 ignores both.
