# A machine that was paused or cut off took an ended password

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `rotate finish` ended the password on the machines that answered, and exited with 3. The other took it for as long as it was cut off, and for some seconds after its return. Those connections were then served.

**Cause.** A host compared credentials only when it started.

**Fix.** A host judges a login by its own file only while its links to most of a group have never lapsed for 2 s. Otherwise the login waits while the host compares again (`serve/contact.go`). If that reaches no majority, `AUTH` gets `LOADING`.

**Dropped.** Comparing every second: it costs all hosts calls while nothing is wrong. Refusing at once after a pause: a busy machine would turn right passwords down. Closing `/metrics` too: an outage is when it is needed. Refusing in a design that serves without a majority: a dead peer would shut its clients out. There, and for `/metrics`, the host asks and then goes by what it knows, and the exit code 3 says so.

**Tests.** `TestAHostThatWakesTakesNoEndedPassword`, `TestAHostThatReachesNobodyTakesNoEndedPassword`.

**Cost.** A host in a minority answers a new client's `AUTH` with `LOADING`, where its commands got `CLUSTERDOWN`. A login during the comparison after a start or a lapse holds the host's loop: at most 1 s, or 50 ms while its links are down. That was not timed.

## The metrics, and designs that need no majority

**Fix.** A host that knows of a rotation takes the old password only while it is in touch with most of a group. One without peers asks up to four other hosts, at most every 2 s, and only for a login with the old password. The new password needs nobody.

**What cannot be fixed.** A host that has been cut off since before `rotate password` sees the same as one whose peers are dead and whose password has never changed. It must answer both alike. To refuse would close the metrics in every outage, and stop a design that can serve alone. `rotate finish` exits with 3 for as long as that lasts.

**Cost.** During a rotation, a host in a minority refuses the old password, also before it has ended.

**Tests.** `TestAHostThatMissesTheEndOfARotationTakesOnlyTheNewPassword`. `TestAHostThatMissesAWholeRotationShowsNoMetricsForTheEndedPassword` shows what is still **open,** and is expected to fail.
