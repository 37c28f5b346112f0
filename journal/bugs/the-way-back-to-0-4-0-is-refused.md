# The checked way back to 0.4.0 is refused

**Found by** a model, which searched each of 0.4.0's 50 checks alone, with today's store as the outgoing version. Five had a violation.

**Cause.** A reversal held today's nodes to 0.4.0's properties, and two of those describe that release's own code.

- `NoRequestIsLost` does not know today's `riders`, and so misses a request that waits there. That failed `batch.cfg`, `claim.cfg`, `order.cfg` and `sizes.cfg`. Only the first one's trace was read.
- `MessagesAreHonest` wants the nonce from before a step. A node that hears of a missed `trust` draws a new one, and answers with that. That failed `blank.cfg`.

**Fix.** Only the later library's properties describe both versions. So a change that lowers the level, has another library and runs no rule of a migration is searched in the model of the upgrade that it undoes, with nodes that go from new to old.
A node goes back only while no data uses a level that the earlier version lacks.

**A wrong guess.** At first all nodes of a group could be new. One then went back with the entry that raises the level uncommitted, and stopped, so `LullsHeal` failed. The tool limits the level first. As in any model of a falling level, one node has now changed from the start.

**Test.** `TestTheWayBackKnowsWhereRequestsWait`. The whole way back to 0.4.0 was not searched.
