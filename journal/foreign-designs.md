# Running designs that were written for PGo

**Problem.** The corpus's systems were written for a model checker, and PGo users add Go by hand to run them.
Reading dqueue, load_balancer, proxy, pbkvs and raftkvs showed five things that no standard resource covered:
unmapped globals that are really channels (`in`, `out`), timers that nothing writes, `while (in)` as a pacing
loop, a `primary` global that every node reads, and branches that inject failures.

**Where to adapt.** The generator and the trace checker must agree on every site of a step. Teaching both about
unmapped resources, tickers and disabled branches would have been the same logic twice, and neither existed yet.
So the adaptation is done while lowering: an unmapped parameter gets an identity macro, a ticker's read becomes
read, await and write, a `never` branch becomes `await FALSE`, and `read` replaces a read by an expression.
All five designs then compiled and passed `verify` at the first try.

- `never` disables a branch, and does not replace a macro call by `skip`. Disabling only removes behaviours, whatever
  the macro holds.
- A "leader" view of the detector would have served pbkvs alone. `read` also serves the load balancer's pages.
  The price is that the expression lists the replicas, since a mapped read cannot have a bound key.
- A timer that rearms itself but does not block was not enough: `while (in)` ends the process at the first `FALSE`.

**Channels** reuse the JSON port's front end. Dropping outputs that nobody takes was the simple bound, but
dqueue would lose items, so a full output stops the node's steps instead.

**What the runs showed.**

- replicated_kv failed `verify` in 5 of 9 loaded runs: its macro is one queue for all senders, and a busy replica
  reads its connections in batches. A raftkvs run failed the same way. Their tests allow only that failure, and
  require a pass under the standard link's model. Giving real links a causal order
  was not tried.
- I expected a paused pbkvs primary to serve a stale read on waking. In 8 of 8 runs it failed one of the design's
  assertions first. In another run the client suspected the primary before the backup did, and the backup failed
  an assertion. That can happen after a kill too, so the failover test waits until all detectors agree.
- raft.tla reads `fd[leader]` while `leader` is 0. TLC never evaluates that, but a node makes its reads before the
  statement, and all three stopped. A detector now suspects an id that no node has.

## Promises in PGo's published designs

A real resource cannot keep every promise that a design's own macro makes. `build` refuses [a macro of a link or a detector that promises too much](../docs/coverage.md#what-build-requires),
unless that is waived. `verify` [executes those that it can](../docs/recording.md#a-designs-own-macros),
and fails a run that leaves them. For the others, check the design with a weaker macro. These are in
PGo's published designs:

| Design | The macro promises | Without the promise |
| --- | --- | --- |
| `replicated_kv` | `FIFOChannel`: one order across all senders | `verify` fails about every other loaded run, and names the two messages. The other designs' link macros promise the same, and `raftkvs` has failed so too. `verify --skip-macros` checks the rest of such a run. |
| `pbkvs` | `PerfectFD`: only dead nodes are suspected, by all nodes at once | `check` finds `ConsistencyOK` violated. In a real run, a node fails an assertion when the primary is paused. |
| `pbkvs` | `NetworkBufferLength`: a message that was sent is counted | `check` finds a failed assertion. |
| `proxy` | `ProxyOK` holds only with `PerfectFD` | `check` finds it violated as the design stands, so it needs `--unchecked`. |

`raftkvs` has a fault of another kind. Its put is `sm @@ (key :> value)`, which in TLA+ keeps the old value,
so a key never changes. The compiled store does as the design says.
