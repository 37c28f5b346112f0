# Gaps that only the checkers had

**Problem.** On real machines the checkers reported gaps that `verify --replay` of the same run did not have: eight during rolling upgrades with power cuts, and more where a starved checker ended four minutes behind.

## A log that is opened at a bad moment

A follower opens its logs again at each change of version. If a host is down just then, the follower gets its copy, which may have no checkpoint. It then passed over that host's nodes for good, and its marks moved on.
Tests reproduce this, and also a listing whose checkpoints are gone before they are read. Which of the two caused the eight gaps is not known, and the run on real machines was not repeated.

| Option | For | Against |
| --- | --- | --- |
| Wait 30 s for every host before opening, as before | Simple | A host can go down after it has answered. Each takeover from a lost machine took 30 s, and `verify` gives up after 20. |
| Wait only where a gap would follow | No wasted replay | The gap may show only later, when the log goes on. No bad event is found meanwhile. |
| **Go on, hold the marks, and go back** | Bad events are still found, and hosts keep what going back needs | Some log is replayed twice. |

The marks are held only once there is a gap that the host could close, and for at most 10 minutes, counted anew by each worker. A gap and the marks that pass it are saved together, so going back forgets none.
The wait before opening is now 3 s. A node that has no state also makes the follower begin again when its checkpoints change, so that it is followed from the next one.

It costs disk: while the marks are held, all hosts of the share keep their logs, within their limit for unchecked log. If they reach that limit, going back gives a gap on them too.

## A starved checker

A stand-in starts when the share is 30 s behind, and stops when the first checker has stayed within 10 s for a minute. These figures were chosen, not measured.
A machine that is behind with its own share does not start, or an overloaded cluster would replay everything twice.

Hosts delete what the faster of two checkers has passed, so the slower would find a gap and, having skipped ahead, report it.
A checker that is behind another and has more gaps therefore begins again from the other's marks.
