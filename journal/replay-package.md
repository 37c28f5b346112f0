# Replay as a package of its own

## The problem

`eval` held the model checker's evaluator and replay, in 8,200 lines. A reader of either had to step over the other, and the
model checker depended on code that only the trace checker runs. By the type checker's count, the `replay_*.go` files used
well over a hundred private names of the rest. The rest also used about thirty of theirs.

## Options

| Option | Outcome |
| --- | --- |
| Move every `replay_*.go` file | Not possible without a cycle. Closures such as `Len`, `\in` and `EXCEPT` must read and fork the large tables, and ask what a record's form decides. |
| Give those closures an interface to call | Not tried. It would put an indirect call into operators that both sides run all the time. |
| Give replay its own operators | Not tried. An expression would have two meanings, and TLC's answers would test only one. |
| Move only the tables | It leaves the two ways of running a step in one package, which was the complaint. |
| Move what runs statements, and leave what gives values | Chosen. |

`internal/trace/replay` has the nodes, the instructions, their loop, the audit of rewritten steps and the probe: 2,200 lines.
`eval` keeps the tables, the edits, the forms and `Macro`, which runs on the model checker's continuations.

Replay names 43 of `eval`'s top-level declarations, and some forty of their methods. `eval` has about 430 functions and types.
Its frames, environments, analysis and stack stay private. For that, replay got a stack of its own, asks questions such as
`IsConstant` instead of reading bits, and keeps its caches in its own `Program`.

## Speed

The figures are user CPU seconds with one worker, in alternating runs on a busy machine that has no instruction counter.

| Work | Before | After |
| --- | --- | --- |
| `verify` of 897,436 events of the store | 0.99, 1.10, 1.13, 1.14, 1.16, 1.22 | 1.06, 1.06, 1.07, 1.09, 1.17, 1.22 |
| `check` of the store, 30 walks of `walk3.cfg` | 2.26, 2.29, 2.41, 2.52, 2.59 | 2.22, 2.33, 2.46, 2.48, 2.53 |

The noise would hide a change of a few percent. So the output of `-gcflags=-m` was compared too: the loop, the assignments and
the binding of forms inline the same calls as before. Exhaustive search was not timed; it runs the same closures as the walks.

## What it costs

- `eval`'s surface is much wider, and the new part reports errors by panicking. Its package comment says which part that is.
- The tables serve only replay, yet are in `eval`. They could become a package below it.
- Tests of `optimise` and `gogen` import `replay`, which is in a higher layer. They compare their output with replay on purpose.
  No lower layer's own code imports it.
