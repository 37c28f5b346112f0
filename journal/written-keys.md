# The keys that a command writes

**The problem.** `Written` was a second list beside `Change`, and took a new command to write its arguments. A command that also wrote `KEY:held` passed
the whole gate, and then 4,591 of 5,000 accounts did not add up in a backup. And a key that a syntax did not mark as `:key` was stored in whichever group got the request.

## Derive, or check

| Option | Result |
| --- | --- |
| Let `Put` save the old value | A command can assign to `table` without it, as the documented example does. A snapshot also needs the keys of entries that were applied long ago. |
| Note the keys as each entry is applied | Work on every write. And a stray key would be found half way through a command, on replicas of two versions. |
| A property: the table changes only at `Written` | I planned this first. It passes a command that removes `KEY:held`, because no client of the model ever stores that key. |
| **Assert at each assignment, by the keys that it names** | Chosen: `Confine(table, keys)`. The gate already demands that every branch has run, so every assignment is judged, whatever the values. |

The assertions read a ghost, so they are not compiled. The design with `KEY:held` now fails in `commands.cfg` after 1.5 s. With `--unchecked` it still builds, and is as wrong as before.
A wrong key that equals a listed one in every example of the workload would also pass.

At first, an assignment of any other form was judged by what it changed. Five commands then passed that touch a derived key only if it exists, or for a long value: by an operator, an `IF`,
a new domain, an intersection and a filter. The first four forms are now refused, and a filter's condition is ignored.
A key could still depend on the table by way of another variable, even one from an earlier step, so within the block a key may read none. Names from before `Confine` are trusted, as the command must be.

`Written` used to default to all of a command's words. It is now the first key alone, since the guard below would take an amount for a key.
The cost is one more line for a command that has two keys.

A later review added `ZERO key [more...]` with one example, of one key. It passed the gate, and a backup had 34 of 20,000 pairs torn.

| Option | Outcome |
| --- | --- |
| Compile the assertion for added commands | Not built. It would stop every replica at the same entry, again after each restart. |
| Let `Written` default to all words in the key's slot | Not built. It misses a word of another slot that the syntax does not mark as a key. |
| **Also try each example with its words repeated on another key** | Chosen. It changes no compiled code, and adds no state for the store as it comes. |

The review after that left an option out of its one example, `RESET key [INTO to]`, and tore 584 pairs. Examples can always be too few, so the second option was added after all, for running nodes only:
any word in the first key's slot counts as written, which is safe since `Written` may list too much. That design's backup then had no torn pair.
The model keeps the strict list. Filling each empty word of an example with a key was tried too, and taken out: it refused right commands whose option is a word, since no client can send that request.

**What remains** is a key that no example leads to, and that is either derived or in another slot. `SAVE key value kind:word(main|draft)`, which writes `key \o Suffix[kind]` and has an example of `main` alone,
passes the gate and `simulate`, and a backup had 197 of 20,000 pairs torn. The model's requests should come from the declared syntax, with each of its words and options, and not from examples.

## The owner of a key

The design does not know its group's slots. Telling it needs a new resource, or a field in every request. It is enough that all keys share the slot of `c.key`, and that
`c.key` chose the group. The leader tests the first before the write is logged, so replicas of two versions never disagree. `build` tests the second, by `routed_by`.
A restore's load has keys of many slots, so the gateway tests those.

In the model all keys but `"far"` count as one slot's, or every example would need a tag. My first judge required `CROSSSLOT` for that key. The upgrade from
0.3.0 was then refused, rightly: an old node stores it. The requirement is now an assertion in the new node's own step.

The first guard built the set `Written(c)`: three allocations for an `MSET` of four keys, and one for a `DEL`. Those two now go through their words.

Nanoseconds for each request on five nodes together, by `BenchmarkStore` with its write changed, with this guard and [the hold](one-moment.md). Each is the best of 25 runs, on a machine with a load average above 100.

| | `GET` | `SET` | `INCRBY` | `DEL` | `MSET` of 4 |
| --- | --- | --- | --- | --- | --- |
| The store of 0.3.0 | 166, 167 | 770, 747 | 1,392, 1,364 | 1,587, 1,690 | 2,646, 2,722 |
| With both | 149, 154 | 758, 711 | 1,342, 1,406 | 1,544, 1,694 | 2,654, 2,656 |

The differences are noise, and allocations are the same.

## Keys that are already astray

No client can delete one. A backup that refused them would leave such a cluster with no backup, and one that dropped them would lose data. So it writes the file, names a key, and exits with 1.
A restore refuses a key in two parts. It notes which parts use each slot, so a sound backup is not read again, and an import is searched 4 million keys at a time.
