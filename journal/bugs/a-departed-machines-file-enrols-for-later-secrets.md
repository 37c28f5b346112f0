# A departed machine's cluster file could enrol for every later secret

**Found by** a review (by a model) of the keys with which operators' folders fetch a new secret. It was in no release, and was shown only by a unit test.

**How it showed.** While a departed machine's secret still worked, as when a spare was away, a copy of its `cluster.toml` could enrol a key with one `status`. That key was then given each new secret, also after `rotate finish`. A folder on a replaced machine could enrol again in the same way.
And a host that had taken the new secret before the roster gave it to a folder on the removed machine.

**Cause.** Enrolling needed only an accepted secret. A host judged a key by the departures that it knew, and never asked whether it knew all.

**Fix.** No folder enrols while a departed machine's secret works. A host gives no secret that is of more departures than its roster has.

**What is left.** A key that was enrolled from another computer before the machine left stays enrolled until the next `replace`. Whoever had the secret then could also have sent a program to run.

**Cost.** After a removal by 0.5.0, folders enrol only once `rotate finish` has ended that machine's secret.

**Test.** `TestWhichFoldersAreGivenALaterSecret`.

An independent tester (a model) of this fix met that cost in two runs of two, by enrolling before the rotation. The manual now gives the order, and `status` has a line for as long as that secret works, which `TestARotationFirstEndsTheSecretOfARemovedMachine` tests. Hosts of 0.5.0 do not report their secrets, so the folder's own file must have the old one too.
