# A `@durable` after other words was ignored in silence

Found by an independent tester (a model).

- **How it showed.** `\* the count. @durable` left the variable volatile.
- **Cause.** A mark counts only at the start of a comment's line.
- **Fix.** A variable is refused whose comment has `@durable` or `@lazy` after punctuation or at the end of a line, and no such mark that counts.
- **Test.** `TestErrors` in `lower`.
- **Cost.** A comment that only mentions the mark there needs backquotes.
