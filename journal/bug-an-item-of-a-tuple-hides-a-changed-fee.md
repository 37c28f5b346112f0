# An edit that is seen in one item of a tuple counts for the others

**Open. Found by** an independent tester (a model). A step stored `<<d, kept + n \div d>>`, and `d` went from 100 to 50. The first item differed in the model, and the second only for larger deposits than the model's.
`upgrade` exited with 0, and the replicas ended with 217390 and 217500.
Two fields of one name, as in `[rate |-> [value |-> d], kept |-> [value |-> ...]]`, did the same. That is fixed: a field now goes by up to four names that lead to it, and a row of `TestWhatIsSeenOfAnEditDoesNotHideTheRest` shows it.

**Cause.** `internal/checker/mixed/reach.go` knows a part of a value by the names of its fields, through any collections. A tuple is a collection like any sequence.

**Why it is open.** A position does not last as a name does: `Tail`, `Append` and `\o` move it, and a stored value does not say which of its nested sequences was the tuple. No rule for that was built.

**Until then,** give such values the fields of a record, or let the model send a request for which each item differs.

**Test.** `TestChangesThatPassAndShouldNot`, as a known issue.
