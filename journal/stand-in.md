# A stand-in for a group with no node left

## The problem

node-redis does not start unless it can connect to every master of `CLUSTER SLOTS`, so a dead group was given a follower of another group.
A follower refuses `SCAN`. But if it took the lead after the old leader had been scanned, it answered for its own group, and the dead one was missed with no error.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Mark the cursor | A client begins at each master with 0. |
| The follower remembers that it was lent | Maps last for ever, so it could never answer again. |
| Name every node of a live group | The lead can move before each. |
| Name the dead node | It is right, but node-redis does not start by default. |
| A port for this in the cluster file | Older files have none, and it would be open in every healthy cluster. |
| **A free port, opened when a map first needs it** | Chosen. |

An old map and a new one send the same bytes to an address, and each address in the cluster file answers for some group at some time. So it takes an address of its own.
It is a second listener of a node's door: passwords, TLS, bounds and redirects are that node's. The rest of the map keeps its hosts' addresses, which it did not beside a follower.
A stand-in's range lists no replica, or redis-py would put one in its place after a `MOVED`, and lose another dead group of that range.

node-redis 4 and 6 and ioredis started with a group dead, in both layouts, and wrote to a live group. Both versions of node-redis got `CLUSTERDOWN` for `DBSIZE` at the stand-in.

## Costs

The port stays open until its node stops. Where a firewall shuts it, or it cannot be opened, clients meet a dead master: a scan still fails, and node-redis needs `minimizeConnections`.
