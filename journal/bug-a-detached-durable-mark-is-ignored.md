# A `@durable` comment that belongs to no declaration is ignored

**Found by** a model. With a blank line after the comment, or with the comment on the line below, the design builds and the variable is lost at a restart.

**Cause.** A mark counts only directly above a declaration or on its line. The refusal of a misplaced mark looks only at the comments that a variable has.

**Open.** No fix was tried, for lack of time. The parser would have to report the marks that no declaration took.

**Test.** `TestADurableMarkOnNoDeclarationIsRefused` in `compile/build` is expected to fail.
