# The couriers' own limits kept a plain design's upgrade from being judged

**Found by** two independent testers (models) of upgrades. Each edit of a step that reads a durable mailbox gave exit code 3, for a limit such as 64 "at Mailboxes:1", which no model of the user's can cross.

**Cause.** The gate took the edits and limits from the compiled design, with its couriers and outboxes, and looked for them in models, which have neither.

**Fix.** It compares plain processes as they are written. A mailbox counts as a link does. Since the text does not show a mailbox's `kind`, `to` or `forget`, a change of those is `incomplete`.

**Test.** `TestAnEditOfAPlainDesignNeedsNoLimitOfItsCouriers`: harmless edits pass, and a hidden one, a limit of the design's own and a broken invariant do not.

**Since then.** 0b38d713 deleted these rules and the tests of them: each edit [must be accepted](../accepting-edits.md). `TestEditsOfAPlainDesignAreItsOwn` tests that.
