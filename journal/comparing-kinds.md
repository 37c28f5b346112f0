# Comparing values of different kinds

**Problem.** `1 = "a"` was an error in the evaluator, as in TLC, and `FALSE` in a compiled node. The node ran on, and `verify` then failed its recording.

| Option | Why not |
| --- | --- |
| Make the evaluator give `FALSE` | `check` would pass designs that TLC refuses. |
| Refuse such a design when it is compiled | A boxed value may be of the right kind whenever the comparison is reached. |
| Fail in the order of boxed values | Sets and maps use that order, and may mix kinds. |
| Add a test wherever the inferred types allow a clash | Chosen. The Go of the six bundled designs is unchanged. |

The evaluator had refused `x \in S` but not `x \in DOMAIN f`, and `S \ (1..3)` but not `S \ {1, 2, 3}`, because it went by how a set was written. The compiler
sees through definitions in other places, so the two could not agree by form. Both now refuse all of these.

The table of cases found more: a model value tested against `Seq(S)` or `[a : S]` was mishandled, `<=>` took any operands, and a `print` of a failing expression gave Go that did not compile.

TLC also refuses to build a set of mixed kinds, and to compare such parts of two values. Both implementations allow that.
