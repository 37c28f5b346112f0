# go-redis's scan for a tag found no keys

**Found by** an independent tester (a model) of the clients.

**How it showed.** In the `host` layout, a hot key made a host give a lead away. `Scan` for `{c15}:*` then ended with no error and none of the three keys.

**Cause.** go-redis 9.24 sends such a scan only to the slot's master. The map named the host that leads the group, but a host scans its home groups.

**Fix.** A map for go-redis names a host only while that leads all its home groups, and no other group goes by its address. So each slot's master scans it, however old the map is.
Jedis gets the same maps, since its cluster client takes no other patterns. It was not run.

**Not built.** Scanning a tag's group at whichever host is asked. A client that asks every master would get those keys from each.

**Test.** `TestSomeLibrariesGetAsASlotsMasterTheAddressThatScansIt`.

**Cost.** While a lead is away from its home, these libraries connect to each of that host's groups apart.

**Limit.** A go-redis that is set to give no name, and is pointed at a host's address, gets the other maps.
