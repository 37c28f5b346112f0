# Corner cases that the manual leaves out

The manual says what a new user needs. These exact rules stood in it too, and are kept for whoever meets one of the corners. They are as of release 0.3.0.

## The language

The algorithm's text is the source. Whatever lies between `\* BEGIN TRANSLATION` and `\* END TRANSLATION`
is skipped, except that an algorithm with no fairness of its own takes that of the translation's `Spec`, which an option
of the translator may have added. Also skipped is PlusCal in a file that has MPCal. Proofs are skipped. Files are UTF-8, with any line
ending and an optional byte-order mark. Tab stops are 8 columns apart. Unicode operators (`∧ ∈ ≜ ↦ ⟨⟩`)
mean what their ASCII spellings do.

| Standard module | Notes |
| --- | --- |
| `Naturals`, `Integers`, `Sequences`, `FiniteSets`, `TLC` | Built in. A file cannot replace them. `RandomElement` is `CHOOSE`, `JavaTime` is 0, and `Any` cannot be evaluated |
| `Bags` | All of it |
| `TLAPS`, `Reals` | Can be extended, but their own operators cannot be evaluated |
| `TLCExt` | All but `Trace` and `TLCEvalDefinition` |
| `Randomization` | The same place and count always give the same choice, so that a check can be repeated |
| `Json` | `ToJson` and its kin, and reading files. A check writes no file |
| `Instep`, `Linearizable` | See [library.md](../docs/library.md). `Instep` extends `Resources`, whose mapping macros come with it |

The [CommunityModules](https://github.com/tlaplus/CommunityModules) are not included; name their folder with `--lib`. Where TLC
runs Java code in the place of their text, as for the folds, `SetToSeq` and `IOEnv`, instep gives what that code gives. `IOExec` and the
other operators that run programs are refused when they are evaluated.

A file may hold further modules after the root module, and its configuration between `---- CONFIG Name ----` and `====`.

| Name | Meaning |
| --- | --- |
| `pc` | The next label, as a function of process ids if there are processes. Absent if every PlusCal process is a `while (TRUE)` loop of one step |
| `stack` | The frames of procedure calls |
| a process's variable | A function of ids if the process is declared with `\in`, and a plain value otherwise |
| `vars`, `ProcSet`, `Init`, `Next`, `Spec`, `Terminating`, `Termination` | As in the translation |
| a label, process or procedure | Its action. It takes `self` unless it belongs to a single process |
| `defaultInitValue` | The value of a variable declared without one. The `.cfg` file need not set it |

Where names clash, they are changed as the translators change them. An archetype's variable gets the first
free number: `msg`, `msg0`, `msg1`, in the order of the instance clauses. In all other clashes the last
declaration keeps the name, and earlier ones get `_`, then letters of their process's name: `loop_`,
`loop_S`. A renamed label is also the value of `pc`.

`fair` and `fair+` processes, `+` and `-` labels, `--fair algorithm` and the options `wf`, `sf`, `wfNext`
and `termination` add to `Spec` the fairness that PlusCal's translator adds.

| Form | Replaces, as in TLC |
| --- | --- |
| `Op <- Other` | Each use of the name that the root module knows, also inside the module that defines it. `I!Op` keeps its meaning, so `Other` can call it. If the root module has `Op` from an `INSTANCE` with substitutions, only its own uses are replaced |
| `Op <- [Module]Other` | The definition in `Module`, under all its names |

## Values

| Expression | Is an error if |
| --- | --- |
| `x = y`, `x # y` | `x` cannot be compared with `y` |
| `x \in S`, `x \notin S` | `S` has members, and `x` can be compared with none of them |
| `S \subseteq T`, `S \cap T`, `S \ T` | `x \in T` is an error for a member `x` of `S` |

`x \in S` and `T \subseteq S` do not build `S` when it is written with `Nat`, `Int`, `STRING`, `Seq`, `..`,
`SUBSET`, `UNION`, `[S -> T]`, `[f : S]`, `\X`, `\cup`, `\cap`, `\` or `{x \in S : P}`, also through
definitions and arguments. Applying a function that is defined by `[x \in S |-> e]` needs `e` to have a value only at that argument, so `S` may be infinite.

## Checking

| The note is about | Because |
| --- | --- |
| Liveness with a `CONSTRAINT` | A behaviour that leaves the constraint is never a counterexample. |
| Liveness with a `VIEW` | Merged states can hide a bad cycle. |
| A `PROPERTY` with no temporal operator | Only the initial states must satisfy it. |
| `x[k] := v` or an `EXCEPT`, with `k` outside the domain | It changes nothing, even if `k` is a misspelt field. A compiled node stops at such an assignment, so `build` refuses it. |
| One name that two extended modules define | The first is used. |
| `RandomElement` | It always gives the same element. |

- TLC drops a symmetry, with a warning, if its definition has at least as many operands as permutations.
  `instep` applies it. This is the one corpus case that differs: `ex-MultiPaxos` has 582 states up to symmetry,
  where TLC counts all 1,163.
- `CHOOSE` among strings or model values, and integers beyond 32 bits: see [values.md](../docs/values.md).
- If one level holds two different violations, either may be reported. The same goes for which state stands
  for a `VIEW`, or for a symmetry that the design does not really have.
- `TLCGet` knows `"level"`, `"config"`, `"stats"` and its fields, and the registers of `TLCSet`. Any other name is refused when it is
  evaluated. [The counts](tlc-counts.md) are exact, or refused. `TLCSet("exit", TRUE)` makes the check incomplete.
- Registers belong to one worker. So a check whose postcondition reads one has a single worker by default, and if the
  postcondition fails with more, the check is repeated with one. A postcondition is not evaluated after a violation.

## Coverage and mutation

Only checks that have a property count, and replays do not. A branch of statements has run once a whole step through it
was taken within the constraints. An arm of an `IF` or a `CASE` has run once a compiled step evaluated it, in itself or in an
operator that it calls. What a property, a ghost or a client does with the same operator does not count. All uses of a
macro share its branches, and what lies behind a hole is not listed.

- a branch that the constants of `instep.toml`, or its `never`, rule out;
- a branch with `assert FALSE` or `await FALSE`, which is the way to write a case that cannot happen;
- a branch of an `if` on which the whole step changes no variable, sends nothing and stays at its label, such as the
  unwritten `else` that drops an unknown request;
- an arm of an operator that adds to or takes from a [mailbox](../docs/mailboxes.md) that is a bag, which `build` tries by itself;
- code that only assigns ghosts, asserts or prints, and the standard modules.

| Changed | Into |
| --- | --- |
| An assignment, a send, an `await`, a `~`, an operand of `/\` or `\/` | nothing |
| The condition of an `if`, a `while` or an `IF` | `TRUE`, and `FALSE` |
| `<`, `<=`, `>`, `>=` | the same with or without equality, and the other direction |
| `=`, `#`, `\in`, `\notin`, `TRUE`, `FALSE` | the opposite |
| `+`, `-`, `*`, `\div`, `%`, `\cup`, `\cap`, `\`, `\A`, `\E`, `=>` | a related operator |
| A number, or the end of a range | its neighbour |
| `@@`, `\o` | the same with the operands swapped |
| An arm of a `CASE` | the value of the next arm |

Each mutant meets only the checks that evaluate its place: first for 0.15 s each, then for 1.5 s, and then to their end, with the
checks that kill most for their cost going first. So a killed mutant is usually cheap, and a survivor costs as much as `instep check`.
On a large design, begin with `--quick`, which leaves out the last round, or with the part that you changed.

## Splits

The unsplit model may use a fault only where the split model had it. So a rollback, a wipe or a lost witness that the
configuration allows cannot explain a write that a plain crash lost. Neither can a model-only process that changes a node's state, nor a branch that `never` leaves out.
With `Urgent`, the unsplit model may still place plain restarts freely.

No specification is involved: the unsplit design is the specification. The design needs a standard port and
model-only clients that use it; see [resources.md](../docs/resources.md). Invariants, properties, a symmetry and a view
are ignored. Constraints and all other bounds apply to both models, except that the unsplit model's clients
and port reads are never urgent. A bound that keeps the unsplit model from a legal history can cause a
false refusal, but never a false pass.

| Status | Meaning |
| --- | --- |
| by construction | The flush split. |
| checked up to these bounds | No history differs, and the named configurations reached its hard case. |
| refused | The counterexample goes through this split's hard case. When several splits are unsafe only together, each is named, and so may be a safe one that the same crash met. |
| not passed | The bounds never reach its hard case. |
| not judged | Another split was refused first, or the run was interrupted. |

## Resources

One global can be passed several times, with a different macro at each position. Each node has its own port, clock
and boot, so a model in which several nodes share one is refused. The processes of one node share its port and its boot,
whichever of their ids they use. A timer variable is one real timer on each node, so only one of its processes may index it. `check` fails where a real node would stop: at a message to an id that no node has, or at
another node's mailbox, port, clock or timer. It also fails at a step that sends to a mailbox and then reads it, since a real message leaves only when its step is over. A port needs [a `@type` comment](../docs/compiling.md#types).
[settings.md](../docs/settings.md#resources) has the periods of real timers and detectors.

- A crash stands for a restored copy of the disk that has the last flush. It is the hardest fault for a
  split, because the node cannot tell that it lost anything.
- Arming the witness waits for a flush, so a kill can keep a step and miss its arming. Disarming takes effect at once, so a
  crash can lose a step and keep its disarming. The node then reads `"unknown"`. The model has both cases.
- A design's own macro cannot say what a restart does to a reliable link, a port, a clock or a boot, so a model with one has no faults.
- A wipe or a rollback is allowed only while it leaves a minority of that kind of node damaged. A node
  is damaged until it arms its witness again.

## Edits in place

| Written | Done |
| --- | --- |
| `t := [t EXCEPT ![k].n = @ + 1]`, `t := Put(t, k, v)`, `t := t @@ (k :> v)` | One entry changes. |
| `with (r = Apply(t, c)) { t := r.state; Reply(r.reply) }` | The reply is computed first, and then `t` is edited. `r` is never built. |
| `t := [x \in DOMAIN t \cup {k} \|-> IF x = k THEN v ELSE t[x]]`, or with a key less | One entry changes. |
| `s := [n \|-> s.n + 1, seen \|-> s.seen \cup {x}]`, `S := {y \in S : y # x}` | One field, and one member, change. |
| `log := SubSeq(log, 1, n) \o more` | The log is cut, and then extended. |
| `t := All(t, cs)`, where `All` is a fold, or calls itself last on `Tail(cs)` or `i + 1` | A loop edits `t`. |
| `{i \in DOMAIN log : i > applied}` | The loop starts after `applied`. |

Any other changed copy shares structure with the original, and costs a logarithm of its size. So does a write before an `await` or a send that may block,
whose old value must be kept. Recovery runs the same code, and `verify` has containers of its own that do likewise.
`verify` also computes rewritten values as they are written, and compares, [within a budget](auditing-the-rewriting.md).

## Simulation and chaos

| Type | Usually | In half of the seeds, one time in eight |
| --- | --- | --- |
| integer | 0 to 100, or one from a recent reply | The least and the greatest, powers of two, negative ones, and the neighbours of the design's own numbers |
| bytes | One of a few names that all clients share for a while | Empty, 4 KiB, not UTF-8, or a numeral at the edge of 64 bits |
| `Str` | One that the design compares that field with | Any that the compiled code names |

The invariants are those under `invariants` in `instep.toml`, and those of the `.cfg` files that use only the nodes' own state and production
constants. One that is checked under only some kinds of fault is left out. The report lists the rest.

Without this table, a design with one JSON port gets the specification that its model gives to [the monitor](../docs/library.md#linearizability), if the model
passes on each request as it is, and the reply alone decides among `LinReturn`, `LinRefuse` and `LinUnknown`. The report says whether the history was judged.

Each unknown outcome can double the search for an order. If a key's search is too long, or it has over 30,000 requests, only the beginning of its history
is judged, and the report counts those answers. `chaos` and `judge` then exit with 3. A `key` makes this rare; without one, they use at most three clients for each group, and slow them down.

| Command | With another design |
| --- | --- |
| `load` | Sends to the leader from one thread, and reports the rate, latencies and gaps. Requests of JSON are listed as writes. It judges no reply, and sends nothing twice. `--keys` spreads the requests evenly, and `--writes` counts if some commands are declared as reads. With `--rate`, a connection has one request in flight. |
| `chaos` | Makes [the faults that the checks allow](../docs/testing.md#faults), and judges the history if there is a specification. The recording clients time the outages. |
| `judge` | Needs a specification. |

To cut links, the command restarts all hosts at the start so that their links pass through it, and again at the end.
Ctrl-C ends a run in good order. If the command is killed outright, run `instep down` and `instep up`.

- `--clients` (24) send every kind of command, alone and in pipelines, on a few keys at a time. A quarter only read,
  and a quarter give up on a node after 100 ms, so that a deposed leader and its successor are in use together. They send nothing
  twice, except under `ONCE`. Every key is read back at the end, and Porcupine checks the history. A redirected command
  must have no effect, one of unknown outcome may have it at any later time, a pipeline must run in order, and all
  attempts under one id must run once and get one answer. The history is held in memory, at up to 1 GB for each million commands.
- `instep load` at `--load-rate` (20,000 a second) times the outages. It tries another node after `--timeout` (300 ms)
  of silence, and the outages include that.

## Operating

A *zone* is any set of machines that can fail together, such as a rack or a data centre. `plan` places each group so that it keeps a majority when
one zone is lost: groups of five need three zones, with two machines in at least two of them. If the zones have no such room, `plan` says why and
makes nothing. The exception is a group of even size that fits with half its nodes in a zone: `plan` places it, and names those zones.
Without zones, a group lies on neighbours in the list. Nodes never move, so zones apply only to a new cluster, and a replacement machine belongs in the old one's zone.

A host listens on its machine's `address` alone. If that is a name which the machine itself resolves to a loopback address,
as Debian does with 127.0.1.1, the host listens on every address, and logs that it does.

**Replacing.** If the machine still answers, it first has 5 s to hand over the groups that it leads. Its hosts then get a new generation, and every other host saves that and refuses the old one, which
stops if it is still alive. The new machine may start only when the old could not form a majority with machines that
have not confirmed. Until then the command says so and exits with 3; run it again, or name several dead machines at
once. Machines that were away learn of the change from the others. Run one `replace` at a time.

`status` and `down` also work from another PID namespace, such as a container that shares the folder. A pid is given as the
caller sees it, or as 0 if the caller cannot see the process. `down` asks such a process to stop through its lock file in `run/`,
and exits with 3 if it has not after a minute.

The cluster's hosts that are inside one limit share it by the number of their nodes, and a host that is down keeps its share.
A host follows a change of its cgroup within seconds. It does not know what other programs need: if the machine runs any, give
`--memory` or `memory_mib`, which takes the place of the shares.

| What the host cannot give back | Pressure | What the store does |
| --- | --- | --- |
| Under 60% of the budget | 0 | |
| From 60%, until under 55% | 1, tight | Keeps 16 MiB of log for followers that lag, in place of 256 MiB, and slows writers while one catches up. One that needs more gets a snapshot. |
| From 75%, until under 73% | 2, full | Also answers `OOM` to every write but `DEL`, in each group that has a node on the host. Reads go on. |

## Differences from TLC and PlusCal's translator

- With no `SPECIFICATION`, `INIT` or `NEXT`, the specification is `Spec`. TLC would check only the assumptions.
- A module's definitions may come in any order, and a bound name may hide another name.
- `call P(); return;` gives a waiting call of the same procedure its parameters back. The translator does not.
- A process, procedure or macro after the end of the algorithm is refused. The translator ignores it.
- `pc` cannot be assigned.

[values.md](../docs/values.md) has the differences in evaluation, and [checking.md](../docs/checking.md#where-answers-can-differ-from-tlcs) those in checking.

## Differences from PGo

- Operators mean what they mean in TLC.
- Refused here: a `yield` that is not last in a read, a mapped read whose key is bound in the same
  expression, and an unlabelled `return` or `goto` after an `if` or `either` that ends in a `call`.
- Accepted here: assignment below the keys of a `ref` parameter that has no mapping, an archetype that names
  a global directly, and declarations in any order.

## The store's addresses and bounds

| | At a node's address | At a host's address |
| --- | --- | --- |
| Commands take effect | In the connection's order | In order for each group. Those of different groups may take effect in any order. |
| Replies come | In order | In order. So a group that has stalled delays the later replies of all groups, by up to 1.5 s. |
| After a `MOVED` from the key's own group | Nothing more runs. The connection is closed once it is idle. | Nothing more runs for that group until the client's pipeline has ended. The connection stays open. |

| What | Limit | Past it |
| --- | --- | --- |
| Unanswered requests of a node | 32 MiB, or 8 MiB of writes | Its connections wait. If the requests have timed out, new ones get `ERR the node is overloaded`. |
| Unread replies of a connection | 32 MiB, or less when many clients are slow | The connection is not read, and is [closed](../docs/operating.md#connections) if that lasts. A client that writes a whole pipeline before it reads must stay below this. |
| Connections to a process | 20,000, or [what its descriptors allow](../docs/operating.md#connections) | `ERR max number of clients reached` |
| Before `AUTH` | 16 KiB a request, 30 s | Closed. |

A read that shares its connection with a write of unknown outcome gets `ERR read interrupted` in place of `MOVED`, because some clients would resend the write with it.

A group *rests* once it has had no write for 4 s. It then takes no steps, sends nothing and records nothing, and the next request wakes it without delay.

## Upgrades

Data that has missed several migrations gets them in order. A `forward` rule sees records without their new fields, and needs several times the memory of the variables that it reads.
A record inside a [boxed](../docs/compiling.md#types) value gains no field; use `forward` there.

The check does not see:

- Liveness and deadlock.
- A request that no client of the model sends. Old nodes get only requests that their port's type can hold.
- A change that is only in `[constants]` or in the declared commands.
- A restart at a moment that the check's `MayFail` rules out by reading the state.
- A property that only the new design has, if it reads a volatile variable that old nodes lack.

Hosts that are embedded in other programs neither wait nor are waited for in a full stop.

## Declared commands

A port that declares no commands, or no orders, gets those of the bundled store that fit its types.

## Smaller limits

| What | Limit |
| --- | --- |
| A `for` loop | Cannot be in the algorithm of an instantiated module. |
| A procedure | Cannot pass its own variable by `ref` to itself, or in a call that an unlabelled `return` follows. |
| Recursion in a node | 1,000,000 deep, or as little as 20,000 in an operator that holds many values |
| Text | 1,000 levels deep; 2,000,000 expressions and statements after macros are expanded |
| Symmetry | 40,320 permutations |
| Sets mixed with functions, two model values mixed with another kind, or records of more than 64 shapes | Are boxed, which is slower. `build --explain` names each cause. |
| The report of [what grows](../docs/compiling.md#what-a-step-costs) | Goes by types, so it also names a variable that the protocol keeps small. It misses a loop over `1..n` where `n` is a counter. |

- A CPU quota counts as its cores rounded up, and as at least two. Only the process's own cgroup is read, not those above it.
- A disk must hold its nodes' state, one more checkpoint of the largest node, and a margin. See [the disk budget](../docs/runtime.md#the-disk-budget). A host stops if another program fills its disk, or if a flush fails.
- A leader that clients cannot reach [hands over](../docs/runtime.md#off-sick-machines) only if no client at all reaches its host. Hosts must also have a sign of it: commands that go to another node, or a client that was being served when the route failed.
- A request that takes the network over 1.5 s to replicate gets `outcome unknown`, if the node answers nothing else meanwhile.
- `simulate` takes at most 300,000 steps in a seed, and ignores `MayFail`.
- `verify` counts a message that outlived its receiver's restart as one that was delayed on its way.
