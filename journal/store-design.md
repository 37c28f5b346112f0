# The shape of the store's design

**Problem.** One text has to be small enough to model-check, cheap enough to run and replay, and complete: commands,
order on a connection, snapshots, request ids and rejoining. These choices were made on paper, before anything ran.

| Choice | Instead of | Why |
| --- | --- | --- |
| One archetype, one label, an `either` of named macros | Several archetypes sharing `state[id]` | Variables are plain locals, and each branch still has a name in traces. |
| One step per request | Folds over batches | PlusCal has no loop inside a step. A fold needs in-place recursion in both implementations, and a step costs only tens of nanoseconds. Batching happens in messages and flushes. |
| A multicast view of the link | One send per follower | A batch is encoded, digested and replayed once, not four times. |
| The table is `@lazy`, and recovery replays the recording | A table that is durable only at checkpoints | The design can cut its log whenever it likes. Otherwise every entry since the last checkpoint stays in memory, which at one checkpoint per table's worth of writes doubles the memory per key. |
| Two queues of reads | One queue in log order | With one queue, every read waits for other clients' writes, and so for a disk. Only a read behind a write on its own connection has to. |
| A read round asks the two followers that confirmed the last one | All four | Half the messages. If one of them fails, reads wait for the next beat, 100 ms at most. |
| A node votes only as it enters a term | A stored vote | One durable variable fewer, and it is what the model of the rejoin rule does. A lost vote costs an election. |
| Tickets for request ids | Client time stamps, or a sequence per client | A stamp from a wrong clock would make every other client's ids too old. A sequence per client cannot tell a new client from a forgotten one. A ticket is the group's own count, so it needs neither. |
| A port per node in both layouts | A port per process | A connection then belongs to one group, so order on a connection never spans groups. |

**A trap found while writing it.** A deposed leader may redirect a pending read, but not if a write from the same
connection is behind it. go-redis resends a whole pipeline when its first reply is retryable, and the write may
still commit. Such a read gets a plain error.
