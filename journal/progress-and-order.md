# Elections that end, and order within an entry

Two planted mistakes got past the store's gate. With one, a SET of over 8 KiB overtook the small SETs before it in an entry, and
`build` passed. With the other, a node ignored a canvass from an older term, and `build` refused it only because a goal of
unrelated walks was missed.

## Order

The properties were enough: `TablesFollowTheLog` fails at once. What lacked was an input. One configuration had batches and
only small values, and another made every value large. So the branch had run, and coverage was content, but no batch had both.

| Tried | Result |
| --- | --- |
| `order.cfg`: every batch of three from 17 requests, small or 8 KiB, on one connection or two, then a kill | 846,173 states, 19 to 21 CPU s. It finds 8 of the 13 plants. |
| `sizes.cfg`: walks with the real constants, and seven sizes up to 1 MiB | 4,800 steps took 10.5 CPU s, since each request built and hashed every padded value. With the requests as constants, 1.5. |
| The same, with batches of any length | The walks favour a set's first element, which is the shortest batch. Now a batch leaves at most four requests. |
| `long.cfg`: every batch of twelve SETs and INCRs | 77,831 states. A large value ends an entry early, so the walks seldom build a long one. |

Plants that let only an empty value overtake, or only `IFEQ`, survived all three. So `order.cfg` has those too, and an `INCRBY` with an id: 20 requests.

Values are really large, and the limits are not scaled down, so a threshold under a new name or a literal one is met too.
A wrong guess: two plants that survived seemed to show gaps, and were equivalent. If *every* write of a long key skips the
coalescing, those writes keep their order among themselves. The same goes for every write after the fifth command.

## Progress

| Option | Why not, or why |
| --- | --- |
| A temporal property with fairness | Terms are unbounded, and with free timers two candidates may duel for ever, so fairness alone does not end an election. Walks cannot check it. Not tried. |
| The old lull | It began only under a leader, with all nodes connected, and fired only the beat. |
| A lull from any state, with timers in turn and a bound on them | Chosen. It is a safety property, so searches, plots and walks all check it. |

Time moves on only when no node's step is `ENABLED`. That names no step, and so replaced the special case for lost writes.
The algorithm cannot mention `Server`, so this is a constraint on steps, `TimersTakeTurns`. A state that fails a constraint
still has its invariants checked, so the invariants repeat the test of idleness.

A search drops all messages on their way as a lull begins. It has tried every way to deliver them already, and its lulls then share states.

| Configuration | States before | With lulls | CPU s |
| --- | --- | --- | --- |
| `succession.cfg`, new | | 2,460,039 | 48 to 59 |
| `hollow.cfg`, a lull in every state | 6,057 | 3,130,004 | 39 to 55 |
| `hollow.cfg`, only while a node is hollow | 6,057 | 149,640 | 5 |
| `rest.cfg` | 56,571 | 332,967 | 16 |
| `stalls.cfg`, new, 200,000 steps of five nodes | | | 27 to 31 |

Forbidding lost messages in `succession.cfg`, with one more place in each lane, saved only 4% of its states. The stale canvass takes 33 steps there.
Nodes that answer each other for ever never become idle, so no timer would run out. `NodesFallIdle` counts a walk's steps for that.

The store itself passed at the first try. The lull is stricter than a real run in one way: while a connected leader beats, no follower times out.
It cannot see a mistake in when a timer is restarted, since the model's timers ignore that.

## Refusals by chance

A walk's weights are hashes of source positions, so any edit gives other walks, and a rare goal is sometimes missed. Walks now go on, up to eight times
as long, while a goal is missing. That only adds steps. It makes a mutant that is killed by a missed goal dearer.

## The gate's time

Each worker of a search compiles the design for itself, and took one mutex for each expression. `reboots.cfg` with 32 workers took
108 CPU s and 19 s, where 4 workers needed 14 CPU s. Without the lock on that path it took 27 CPU s and 3.4 s. Walks that run beside other checks now get four workers.

A search beside others gets more than four workers only at wide levels. `rest.cfg` took 14 CPU s with 3 workers and 32 with 16, in the same 5.3 s.

The whole gate was run beside that of release 0.3.0, on a machine with a load of 115 to 150. It took 1,073 CPU s and 252 s, against 978 and 247.
So the savings pay for most of the new checks, and no more. At a load of about 50, and before that last saving, it took 1,053 CPU s and 99 s.

## What the change met elsewhere

In a mixed model, the old version's operators read the new version's environment. With `weather.lull` as a record, no store of release 0.3.0 could
be upgraded, so it stays a number that is 0 in a storm. Other walks also showed that `OldNodesStop` was false of a reversal: it held nodes
of the higher level to the lower design's `KnownTo`. It now speaks only of nodes that were put back.
