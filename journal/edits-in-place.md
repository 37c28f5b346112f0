# Editing in place without breaking value semantics

**Problem.** Steps must edit queues, logs and tables in place, while `snap := table`, a `with` name, an undo
and a checkpoint all keep the old value.

**Options.** Only the last was built.

| Option | Judgement |
| --- | --- |
| Persistent containers everywhere | Allocates on each edit |
| Sequences as append-only views | Needs no bookkeeping, but a queue makes garbage for ever |
| An ownership flag in the variable | A borrowed result of an operator has lost the address of that flag |
| A sticky "shared" flag in the container's body, set by whoever keeps a borrowed value | Chosen. A shared sequence can still append into unused room, and maps are B-trees that copy a path |

Maps are ordered, not hashed, so that `CHOOSE`, replay and iteration need no sorting. Marking is skipped for
any type that no step edits in place, which covers the store's commands.

**What went wrong.** That last saving was unsound at first: a slice of a log is a sequence, so it was judged by
the wrong type, and dropping the log's front cleared a slice that had been kept. I found it by rereading, after
some 160 random designs had passed. So I broke the generator on purpose in eight ways. The random test, at its default
four designs, missed three: a `with` name that is not shared, an edit inside a container's item, and a guard
moved past its assignment. It now copies such names back into variables and guards on what was just changed,
and catches those three. One of its next hundred designs found a second bug: `x[2].b := 3`, on a variable declared
without a value, wrote into a temporary copy.

**Names are computed late.** `with (h = Head(q))` must not fail unless `h` is used, even if `q` changes first.
A name is computed at its first use; if a write would come sooner, it is computed then, and a fault is kept until the use.

**Positions cost nothing.** No check carries a position. A fault unwinds to one deferred call, which looks up
the generated line in a table.

**Numbers.** `go test ./internal/compile/gogen -run '^$' -bench Store -v` runs five nodes in memory. The 32-core machine
had a load average of 50 to 60 throughout, so times are high and vary by a fifth.

| Writes | First version | With scratch decoding, a cheaper late name and a branch-free search |
| --- | --- | --- |
| 0% | 450-467 ns, 101 B a request | 365-400 ns, 101 B |
| 21% | 892-928 ns, 309 B | 734-760 ns, 213 B |
| 100% | 2,056-2,210 ns, 991 B | 1,593-1,724 ns, 607 B |

Interleaved runs around the first two changes gave 900-1,043 ns before and 783-1,051 ns after at 21%, which is
inside the noise, and 2,118-2,476 against 1,810-2,147 ns at 100%. The branch-free search alone showed no gain that
could be told from noise. A step takes 180 to 290 ns with the runtime's share, where the aim was tens. The profile
is flat: the table, decoding, and the map of connections take about a tenth each.
