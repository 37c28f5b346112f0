# An edit of the slots hid stored keys

A test stopped a cluster of two groups with 20 keys, and gave each group the other's slots in `cluster.toml`. It started, every key read as missing, and `verify` passed.
Deleting one group's rows hid 12 of the 20. Nothing tied the table to the data, or compared it between machines.

## The fix

A new cluster's id ends in a digest of its slots and of each node's group and index, and a file that does not match its id is refused.
Logs, links and tools already compare the id, so whoever edits that too has another cluster: its hosts refuse the old disks, and join no old peer.
The digest leaves out hosts and addresses, so nodes may still move.

An id of 0.4.0 cannot change. It stands for a regular table, and each host notes the digest in `run/`, which fixes the number of groups.
That number is unguarded in a folder where no later release has run.

Fields in the log's header and the link's greeting would need no such note. They were not tried, since both formats would change in the middle of an upgrade.

## A false failure after the slip

A machine that was started with an edited id judged its copies of the others' logs as another cluster's, and `verify` still failed once the id was put right.
Its checker now refuses to start if none of the machine's logs has that id. `TestNoCheckerStartsUnderAnotherIdThanItsLogs` shows it.

`TestOnlyANewClusterCanDivideItsKeysAnew` and the tests beside it cover the refusals.
