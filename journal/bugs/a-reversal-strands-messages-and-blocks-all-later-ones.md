# A reversal strands messages, and blocks all later ones

**Found by** an independent tester (a model) of upgrades and backups, on real clusters.

**How it shows.** A command that sends a new message is reversed under load. Some confirmed tips never arrive, nor does any later payment between those groups.

**Cause.** The tool lowered the level without a look at the outboxes. A group drops each letter that has a disabled op, and its sender repeats that for ever.

**Fix.** [The level falls in stages](alarms-split-the-replicas-during-a-reversal.md), and gives up an op only once no outbox has it. A parcel that has run counts until it is trimmed, since it too is sent again if its receipt is lost.
If the request comes after its message in `NewCommands`, it is turned off first, and the messages drain. Otherwise the reversal is refused until the clients stop.
A route that is already stuck opens when the later design is installed again.

**Cost.** A reversal waits up to 10 s for messages.

**Test.** `TestAReversalLeavesNoAlarmOrMessageBehind`.
