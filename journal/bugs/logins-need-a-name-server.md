# A fault of the name servers refused logins, and could stall a host

**Found by** running the cases of earlier releases again. Two that 0.5.0 gets right had gone wrong: `a-dead-name-server-stops-a-hosts-loop` and `a-name-server-fault-reports-all-slots-failed`. No release has the bug.

**How it showed.** Machines had names, and all links held. With failing name servers, `AUTH` got `LOADING` and the connection was closed. With one silent server, a host's loop also stood for 2 s, and its peers dropped their links.

**Cause.** [The fix for ended passwords](a-paused-machine-takes-an-ended-password.md) had the first login compare credentials with the peers, on new connections. The login held the loop for as long as peers bear silence. And a comparison counted only if it had taken under 4 s, lookup included, which one silent server makes 5.

**Fix.** A host compares as soon as its links are up, and those then keep it in touch. Each answer's age counts from its connection. A login waits at most 1 s.

**A wrong guess** was a lookup on the loop, as in the first bug of that case.

**Tests.** `TestALoginNeedsNoNameServerWhileTheLinksHold`, `TestASlowNameServerOnlyDelaysLogins`. Both failed without the fix, and both cases are right with it.

**Cost.** One more call to each peer after a start or a lapse.
