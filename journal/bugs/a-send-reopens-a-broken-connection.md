# In the model, a send opened a broken connection again

Found by an independent tester (a model) of the fix that [breaks connections](a-connection-breaks-without-a-restart.md).

- **How it showed.** A server dropped its count of a connection's requests at the closing. `check` broke the connection between two sends, and the server read the second after the closing. No real port does that, so a right design was refused.
- **Cause.** `PortSend` always added its connection to `open`, and nothing remembered a break once the node had read the closing.
- **Fix.** A port has a field `broken` while it has such connections, and `PortSend` drops their requests. A connection stays there through a restart, until its client calls `PortClose`.
- **Test.** `TestCases/sent-after-a-break`.
- **Second fix.** A send on a connection that a restart had ended still opened it again. A restart now puts the open connections in `broken` too.
  The test is `TestASendDoesNotReopenAConnectionThatARestartEnded`.
- **Cost.** `tickets` has 62,055 states, and had 55,582. The store's `levels.cfg` has 20,497, as before.
  The second fix was feared to add states. It took `tickets` back to 55,582, and left the counts of the store's five smaller exhaustive checks with faults as they were. Three of its 19 simulations with faults take other walks, and its coverage has no hole.
- **Third fix.** The second made a false pass, which an independent tester (a model) found. A client that keeps one `conn` was never heard after a restart, and every branch had run before it. So `tickets` with such a client was built without its `@durable`.
  If a check with restarts has lost a send, it now runs again with the earlier rule, and a failure is the hole `reconnecting clients`. A hole for every lost send would have refused most clients that keep a connection.
  The test is `TestAClientThatARestartSilencesHidesNoFault`. No check of the store needs the second search. [`split` and `upgrade`](upgrade-passes-a-wrong-migration-if-the-client-keeps-its-conn.md) need none.
