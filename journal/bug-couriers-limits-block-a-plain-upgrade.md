# The couriers' own limits keep a plain design's upgrade from being judged (not fixed)

Found by two independent testers (models) of upgrades.

**How it showed.** Each edit of a step that reads a durable mailbox gave exit code 3, for a limit such as 64 "at Mailboxes:1", which no model of the user's can cross. So such designs are pushed to `--unchecked`.

**Cause.** By the message, the couriers' code counts as the design's, with its limits. That has not been looked into, and no fix was tried.

**Test.** `TestAnEditOfAPlainDesignNeedsNoLimitOfItsCouriers` is expected to fail.
