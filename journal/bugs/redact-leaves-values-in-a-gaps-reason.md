# `--redact` left recorded values in the reasons of gaps

**Found by** an independent tester (a model) of the checker.

**How it showed.** An invariant overflowed, and the gap quoted both operands, in the text and in the page.

**Cause.** Only failures and stopped nodes were redacted. Three kinds of gap have a message of the evaluator: a limit in an invariant, one in a step, and a macro that is given up.

**Fix.** Those reasons end after their position. That goes by their text, so it covers the gaps in stored marks. `log --eval` still prints the value that it is asked for.

**Test.** `TestARedactedGapQuotesNoValue`.
