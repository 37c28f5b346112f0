# The checked way back to 0.4.0 is refused

**Found by** a model, which searched each of 0.4.0's 50 checks alone, with today's store as the outgoing version. Five had a violation.

**Cause.** A reversal holds today's nodes to 0.4.0's properties, and two of those describe that release's own code.

- `NoRequestIsLost` does not know today's `riders`, and so misses a request that waits there. That fails `batch.cfg`, `claim.cfg`, `order.cfg` and `sizes.cfg`. Only the first one's trace was read.
- `MessagesAreHonest` wants the nonce from before a step. A node that hears of a missed `trust` draws a new one, and answers with that. That fails `blank.cfg`.

**Not fixed.** The properties are in the released design, which a cluster keeps. Give `--unchecked` with `--reverse`.

**Tests.** `TestTheWayBackKnowsWhereRequestsWait` shows the first. `TestTheUpgradeAndTheWayBackPassTheirChecks` has the whole check, but runs only with `-upgrades`.
