# Fixed groups for each address

## The problem

In 0.3.0, `SCAN` and `DBSIZE` at a host's address covered the groups that the host led just then. A client sends them to the masters of its map, and only a redirect
refreshes that. With a map from while one host of five was down, redis-py listed 7,999 of 10,000 keys, with no error. Without a majority a host led nothing, and answered 0.
Old and new maps send the same bytes, so no rule that looks at who leads can be right.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Every map names every host | node-redis does not start unless it can connect to every master, and a dead host would need a slot. |
| A host's address is named only while it leads all its home groups | It needs no relay. But one leader that is moved off a busy host would put all that host's clients on the nodes' addresses, which cost more. |
| Home groups, with `MOVED` for one that is led elsewhere | Libraries send these commands by a node's own client, which follows no redirect. A new map would fail for as long as a leader is away. |
| Home groups, and a displaced group also under its node's address | Its keys are counted twice. |
| **Home groups, and the host asks the leader** | Chosen. |

A map must then name one address that stands for each group. A host that leads nothing is in no map, so its home groups are named by their leaders' own addresses.
`fronts` finds the largest set of hosts for which that works out, and a random test checks that each group is stood for once.

The relay is a RESP connection to the leader's own address, so passwords, TLS, bounds and `MATCH` need nothing new. The cursor is a group and a place, 39 bits at most.

## What the clients taught

- **redis-py patches its map with the address in a `MOVED`.** If that is one of the slot's replicas, it demotes the old master, and stops scanning it. So a redirect for a key names a host's
  address even when the map would name the node's. A node's address does not relay, for the same reason: in a patched map it stands beside its home, and must fail.
- **redis-py 7.4 raises `AttributeError` on a `MOVED` for `SCAN`.** A follower now tells libraries `CLUSTERDOWN`. redis-py reloads its map on that, and listed all 10,000 keys.
- **Clients close what a map leaves out.** When a host returns, the nodes' addresses leave the map while they still lead. In 24 s of pauses, one of 143,580 requests of node-redis 4 failed so.
  Those addresses are now listed as replicas, for ioredis, which would resend. node-redis keeps replicas only with `useReplicas`.

## Costs, and what is left

While a host is down, its home groups are served at nodes' addresses: more connections, and fewer requests for each system call. That was not measured.

A group's home must not change while maps exist. Moving a first node to another host needs an address that fails for older maps.

A group with no node left has [a stand-in](stand-in.md).
