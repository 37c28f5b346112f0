# When a draining host may stop

A rolling restart of 1,000 overloaded processes once left one write of unknown outcome.

**Reproducing it.** 200 processes on two cores served nothing at all, and 150 beside three busy loops on three cores gave
no such write in three restarts. What worked was to pause each of 150 processes for 50 to 450 ms, about every 3 s, with
3,000 requests a second (half of them writes) and `INSTEP_FLUSH_DELAY=10ms`.

| | Restarts | Operations | Writes of unknown outcome |
| --- | --- | --- | --- |
| The pauses alone | 0 | 87,000 | 0 |
| Lingering only after leading | 4, and 4 | 214,000 and 197,000 | 17 and 44 |
| Lingering while in use | 8, and 10 | 425,000 and 465,000 | 0 |

**The cause.** I first suspected a handover that overran its 3 s, or a draining node that won an election. Neither left a
request unanswered at a stop. All 44 came from one node that had lost the lead just *before* it was told to drain. As a
follower it stopped after 0.1 s, with 66 requests waiting in its port for the next leader. The gateway cannot tell those
from requests that the design has taken, so it called them unknown. The 17 were not owed at any stop, and their replies were not logged.

**The rule now.** A host is in use while it leads, owes a reply or gets requests, and it stops a second after its last use.
One with no client connection that leads nothing still stops at once. A restart waits 20 s for that, where a SIGTERM waits 3 s. The
gateways close before the last flush, since a request that arrived during it would be cut off unread.

**What is left.** A client that has sent nothing for a second can send just as its connection closes. And a leader that is
starved for a second answers `outcome unknown` whether or not a restart is running.

**Replacing** a machine that was alive and leading had the same fault on a larger scale: 220 writes of unknown outcome and a gap of 0.67 s, at
20,000 requests a second. `replace` now gives the drain order first, and two runs had none, with gaps under 0.1 s.

The test of the restart also found that a signal between the end of the loop and the `exec` was lost, so that `down` waited a minute and then killed the host.
