# In the model, a send opened a broken connection again

Found by an independent tester (a model) of the fix that [breaks connections](bug-a-connection-breaks-without-a-restart.md).

- **How it showed.** A server dropped its count of a connection's requests at the closing. `check` broke the connection between two sends, and the server read the second after the closing. No real port does that, so a right design was refused.
- **Cause.** `PortSend` always added its connection to `open`, and nothing remembered a break once the node had read the closing.
- **Fix.** A port has a field `broken` while it has such connections, and `PortSend` drops their requests. A connection stays there through a restart, until its client calls `PortClose`.
- **Test.** `TestCases/sent-after-a-break`.
- **Left open.** A send on a connection that a restart ended still opens it again, though a real client would get a new one. So `check` fails a right server that counts on that. Dropping such sends could silence the clients of designs that were built before, so it was not done.
  `TestASendDoesNotReopenAConnectionThatARestartEnded` in `check` is expected to fail.
- **Cost.** `tickets` has 62,055 states, and had 55,582. The store's `levels.cfg` has 20,497, as before.
