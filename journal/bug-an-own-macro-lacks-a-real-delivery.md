# The gate passes an own macro that lacks a delivery of the real link

**Open. Found by** an independent tester (a model) of the rule that a macro may only carry messages. Each of three designs passed `up`, and a real node then broke a checked invariant, which `verify` reported.

**How it showed.**

- The macro is a stack. One step sends -5 and then 5; the model always reads 5 first, and the real node -5.
- The macro puts an older message in the place of the second. A queue that drops what comes beyond two passes too, though that was only built.
- One link's macro empties another link's variable. Compiled code leaves that out, so the withdrawn message arrives.

**Cause.** `judgeMailbox` in `promise/links.go` never requires that different messages of one sender can be read in the order sent, and `carriage.go` gives all messages one shape.
`withoutRecords` there takes every other variable for a ghost, even another resource.

**Why it is open.** Nothing has been tried. The trials could require the delivery in order of as many messages as the macro lets through, and an assignment to another resource could be a hole.
The case "a recursive operator" of `TestAnOwnMacroIsAHoleUnlessItPassesATrial` is such a stack, and would have to change.

**Until then,** use the standard macros of links.

**Tests.** `TestAMacroThatLacksADeliveryOfTheRealLinkIsAHole` and `TestAMacroThatEditsAnotherLinkIsAHole` are expected to fail.
