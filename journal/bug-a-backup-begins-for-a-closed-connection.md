# The store begins a backup for a connection that has closed

Found by the model checker, once it could [break a connection](bug-a-connection-breaks-without-a-restart.md). Open, and not tried on a real cluster.

- **How it showed.** With `MaxBreaks = 1`, `moment.cfg`, `sweep.cfg` and `rivals.cfg` violate `PortsAreInOrder`.
- **Cause.** In `moment.cfg` the request for the first page waits for its round. `Close` reads the connection's closing, and then `AnswerBackup` begins the backup. No closing is left to end it, so the leader keeps it until another backup or a change of leader.
- **A likely fix.** Begin a backup only for a connection that is still in `conns`.
- **Test.** `TestTheStoreKeepsNoBackupForABrokenConnection`.
