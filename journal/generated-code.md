# Generated Go that can be read

**Problem.** The generator passed strings around and lexed them again to find precedence, addressability and unused variables.
It took any call of `Ref`, `Must`, `Edit` or `has` for a place, so an operator called `Ref` gave Go that did not compile.
Macros were expanded and digests written in line: the store's `doReceive` had 825 lines. Comments and a table of positions held
the design's line numbers, so one new comment in `kv.tla` changed 992 lines.

## The tree

| Option | Judgement |
| --- | --- |
| `go/ast` and `go/printer` | Comments hang on positions and not on nodes, and there is no place for the design's position. Not tried. |
| Templates that are parsed into trees | Short to write, but a misplaced hole shows only when it runs. Not tried. |
| A small tree of our own, printed and then given to `gofmt` | Chosen. A variable is a pointer, which the printer names within its block, so nothing is reserved and `value7` is not renumbered. |

Positions went into `schema.json`, which is one line and changed with every edit already, since the hash covers the design's text.
`//line` directives would have put the numbers back into the Go.

## Macros

A macro takes its arguments as text, and its types differ from call to call. Typing it once would have changed the front end,
the evaluator and the checker. Instead each statement remembers its call, and each expression whether it was an argument.
Both are hints: the generator passes an argument only if that cannot change its value or make it fail, and otherwise leaves it in
the method. Methods that come out the same are merged. All the store's calls of `Ack` have one method, and `Respond` has three, one for each type of request.

| The store | Before | After |
| --- | --- | --- |
| Lines of `doReceive` | 825 | 53 |
| Longest method | 825 | 198 (`doBeat`, one macro) |
| Lines of Go | 6,951 | 5,980 |
| Lines that a new comment changes | 992 | 0, and `schema.json` |

Comments above macros had never reached the syntax tree: `from, kind := p.at, p.next().text` read `p.at` after the call.

## Prefetching

The store had two lines of `assert … Expect(…)`. The compiler now follows the next item of a queue through names and operators to a
table's lookup, and setters announce each key as its item comes within 24 of the front. Followers apply every `SET`, which looks nothing up, and announcing
its key would cost each of them a hash. So the analysis also collects which values of a field such as `op` lead to the lookup.
The store gains a prefetch for `INCRBY` and conditional `SET` that it never had. It loses one for a write that arrives at an idle leader.

## Cost

Paired runs of 8 rounds on a quiet machine, with methods, setters and no `Expect`, as ratios to the code before:

| Case | Rate | Server CPU for each operation |
| --- | --- | --- |
| Pipelined | 0.98 (0.92 to 1.04) | 1.03 (0.96 to 1.10) |
| One group | 1.03 (0.85 to 1.25) | 1.00 (0.89 to 1.12) |

Neither is resolved. Five nodes in memory, in nanoseconds for each request, three runs in turn:

| Writes | Batch | Before | After |
| --- | --- | --- | --- |
| 0% | 256 | 344, 310, 378 | 338, 344, 387 |
| 21% | 256 | 873, 882, 924 | 905, 1,015, 1,075 |
| 100% | 256 | 2,260, 2,199, 2,625 | 2,265, 2,348, 2,522 |
| 21% | 4 | 2,427, 2,496, 2,664 | 2,336, 2,453, 2,956 |

The second row is worse in all three, so the calls probably cost a few percent of the steps' time.

The store with batches was later run with and without its `Expect` lines. Without them its rate was 1.00 (0.95 to 1.05) times as high when pipelined, and
1.12 (0.93 to 1.34) on one group.
