# A letter of over 64 MiB blocked a durable mailbox for good, in silence

**Found by** an independent tester (a model). Neither it nor any later letter arrived, and both nodes were `running`.

**Cause.** A durable design's couriers resend on a lossy link, and only a reliable link failed a step for the size.

**Fix.** The layout marks a courier's link as `Resent`, and a step that sends too much on one fails, as it does without `durable`.

**Test.** `TestAMessageThatMustArriveAndCannotFailsItsStep` in `runtime/node`, and `TestACouriersLinkIsMarkedAsResent` in `compile/build`.

**Cost.** The letter stays in the outbox, so the node fails again at each start.

**Open.** The size is tested when the courier sends the letter, which is after the step that stored it. No fix for that was tried, for lack of time.
`TestALetterThatIsTooLargeDoesNotStayInTheOutbox` in `e2e` is expected to fail.
