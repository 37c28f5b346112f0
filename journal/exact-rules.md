# Exact rules that the manual of 0.5.0 leaves out

A reader who knew TLA+ and Redis found four pages of the manual to be lists of cases: 10 to 13 "if" or "unless" in 1,000 words, where the tutorial has 1.5.
The manual now gives each rule and its command, and the tool's refusals explain the rare cases where they arise. The exact rules are kept here, in their earlier words, which [the glossary](../docs/glossary.md) translates.
[corner-cases.md](corner-cases.md) has those that were taken out for 0.3.0.

## Operating

`logs/host-N.log`: Its messages. A node that has no leader or is catching up for over 2 s is logged with its status. While the file cannot be written, 16 MiB of messages wait, and further ones are only counted.

A new cluster refuses a folder that has any name which it may use itself, such as `bin`, `change`, `ops` or `ca.pem`. It leaves other files alone.

Only the cluster's user, who owns the folder, can read any of it. Any command may be run with `sudo`: root becomes that user, with its groups, before it touches the folder.
It stays root for the files that you name outside it, such as a design or a backup. A command without `--dir` that names a file in the folder runs wholly as that user. Keep a cluster of root's own below folders that only root can change.

Copies of the folder on one machine share them, so `up` and `upgrade` refuse a copy while the cluster runs from another, and `down` exits with 3. Moving the folder stops its processes.

A node with nothing `@durable` does not start among nodes that remember it. A supervisor waits, and `app.Start` refuses, until every host that ran beside it is known to have stopped,
or until you create the file that the message names. `instep restart` and a rolling upgrade refuse such a node.

Use `announce` where clients reach a machine at an address that it does not own, such as a public one. The ports must be the same, and a [stand-in's](../docs/store.md) is not fixed.
`proxy` and `load` go by it too. It cannot change, and `replace` keeps it, so prefer a name.

Restart everything, or `--machine NAME`: `instep restart --dir D`. Hosts take turns, even if two commands run at once, and each hands over its leaders and redirects its clients first, for up to 20 s if they keep sending. It passes over hosts that are silent for its first 10 s, and those that a majority then needs. It names them, and exits with 3.

A copy of a folder that was not retired is refused, since its original could run too. `--revive` starts it as an old disk: delete the original then. Renaming a folder within its file system needs none of this.

An old machine that still runs first hands over its leaders. Its hosts restart after about 10 s, so they lead again if `replace` was interrupted. Hosts that are embedded or keep nothing on disk do neither.

With the sure nodes they must be a bare majority, not counting empty ones beyond that. Name them in one command: `trust` returns when the group serves. It refuses if it finds a node of the group that runs and gives no report.

If `trust` is cut short, or exits with 3 since a node did not take its order, run it again from the same folder. First start the nodes that were sure, since what only a stopped node holds is given up. If the first run has left one of them unsure, the second refuses until you name it too.

A host reads only its own machine's file, so `restart` refuses if `D` has other settings than a machine that it would restart.

Clients share a host fairly. When a node has 4 MiB of work, connections with much to ask take turns, the most modest first, and one with a small request goes by them.
While the host holds 256 MiB of requests that no node has taken, large ones stay unread.

## The runtime

A host whose flushes serve several nodes works in *epochs* of up to 5 ms. A write waits for the next, and so does what follows it on its connection. Other reads do not.
The hosts that its nodes need for a majority begin the same epoch, and each flushes once for its own writes and the others' messages.
A lone write is not held, nor is a large one or a long pipeline, nor any while round trips to other machines wait in queues. A write is a [Redis command](../docs/commands.md) without `reads = true`.

A `Detector` with the setting `spare` names the nodes outside that majority, so that a design can send to them less often. The majority is the nearest nodes that are not slow.
No node is spare unless the reader's writes wait for epochs, and none from the moment that one of the majority is late with its flush.

Damage to a log costs only the nodes that had events there, and leaves a gap in the recording. Until a host has recovered from it, `verify` calls it a failure. A host stops if a flush fails, or if another program fills its disk.
It refuses to start on the log of another cluster or host, and on a data folder or a witness that another process has. It stops if its folder is moved.

A log has lost data if it ends before the witness's block, before a checkpoint, or before a place that a later block calls flushed. Each host also keeps a *receipt* in `run/`,
which names its last flushed block and outlives a reboot. The receipt also has its own file's time of birth, if the file system keeps one, so a host knows a copy of the cluster's whole folder.
A *seal* beside it, which is made anew every 5 s, and with each flush of a host that has no referees and could not catch up, shows in the same way a backup that was written over the folder.
Without a witness, a host takes either for an old disk.

A mark in `run/` names the one folder in which a host may start. A copy of it is refused unless it was [retired and adopted](../docs/operating.md#procedures), or holds nothing durable.
A host of several machines that arms its witness and has peers, as the store's do, starts on a copy as on any old disk.
Once a host has run on another computer, the peers that met it there refuse links from its first one, until either end reboots. With [seals](../docs/runtime.md#seals), peers also remember that through a clean reboot, and tell each other. Empty that data folder to bring it back.

A host that could not catch up from an old disk tells its referees how far it has flushed its log, and its outputs wait until half of them have flushed that. With `old_disks = 0` nothing waits, and it tells them at most every 100 ms. After a reboot, it shows as `unvouched` until it has found their positions in its log.
For each group it needs all the referees, or a majority of them that have booted. So a group of three stops if one machine reboots while another is down.
A host answers while it waits, so all machines can start together. One with an empty disk answers only once it has booted.

If its log lacks a position, or a referee is gone for good, `instep status` names a file. Creating it accepts the loss, and the boot is recorded as one on an old disk.
A snapshot goes unnoticed only if it has all that those referees heard.

A host leaves no seal if it restarts by itself, as in `restart` and `upgrade`, or if two of those four have failed. Clusters with embedded hosts use none.

Small flushes go in turn to the log and to a shadow, with one write each. A design that arms no witness writes both each time, which shows whether noise after the log's end was ever acknowledged.

## Recordings

If the nodes once held more than it can ever have beside them, and now take under half of that, it goes on after about two minutes from new checkpoints. What it skips is a gap, unless `verify` can replay the whole logs.

The failure stays, and that checker goes no further, until you acknowledge it. `verify` reports it too, whatever its own replay finds. Acknowledging leaves a gap.
If `verify` finds a violation of the cluster's own design that the checker has missed, that becomes the verdict too, with no folder of evidence.

A keeper that has all of a group's streams gets each large message only once, and without what its sender had just read.

If the checker holds no node of those groups, and is not in the host's zone, the other keeper's stream is *lazy*: it leaves every 20 ms, which halves checking's packets.
It turns eager when the checker stops acknowledging, or the host holds the checker's stream back. If the host falls silent, that keeper fetches the rest from the checker.

A host never waits for a checker, and its streams give way to all other traffic on a link that is full. A stream then falls behind, and catches up later.
Once that is by 8 MiB, `instep_copy_live` is 0. A machine that is lost meanwhile can leave a gap.
A checker that is over 2 GiB behind stops taking the stream until it has caught up.

Each log has a *pin*: the place from which its checker would start again. The host and the copy both keep a state of each node from before the pin, and all the log since.
Only a lack of disk deletes more: a host gives the pin up to half of [its budget](../docs/runtime.md#the-disk-budget). What it must delete before the checker has copied it is a gap, which `status`, that host's metrics and `verify` show at once. That goes if a stand-in's copy has the events.

The copy's states are the checker's own. It saves a group whenever that has logged four times the file's size, and the other keepers fetch every third.
So a checker that restarts first replays up to that much, and one that takes over three times as much. Each machine reads its own hosts' checkpoints, and sends the checker their digests.
A checkpoint itself is fetched only for a new copy, after damage or an upgrade, when the copies are short of room, or if its machine runs no checker.

Beyond that they keep only the unchecked log, and a checker that restarts fetches checkpoints from the hosts, so a lost disk can then leave a gap. **A copy is not flushed, and is no [backup](../docs/backups.md).**

A replay puts a group's events in the order of their clocks, and evaluates each invariant after every step that writes one of its variables. One that goes through a large table makes that slow, and `verify` then names it.
While a node's log ends before what the others have read of it, its group has no such cut. Those cuts are made up for when the log comes, or are a gap.

The checkers and `verify --follow` must keep up. Above about 250 KB of log a second, or if an invariant takes over 1% of a core, they *sample* it: they see each state that lasts over 250 ms, and may miss a shorter violation.
They may also miss one that needs the state of a host whose log came late. If they cannot go back for such a log, that invariant is sampled too.
They still judge at every step a conjunct that reads one node's variables, such as `\A n \in Node : applied[n] <= commit[n]`, unless it goes through over 1,024 elements, or needs recursion, `LAMBDA`, or sets of subsets, functions or records.
The verdict lists both kinds, as `invariants_at_every_step` and `invariants_sampled` in `--json`, and `status` has the second. Without `--sample`, a replay lists an invariant as sampled only for the time before one of its group's logs begins.

An invariant that needs the `pc`, the `stack` or a procedure's variable of a process which is only in the model gives a gap.

If no node keeps anything on disk, a restart of them all begins a new run of the design, in which a node that has not started yet is in its initial state, and mailboxes are empty.
A run begins at a boot by which every earlier life had ended, so a node that is revived among the others begins none. An invariant is evaluated in each run that a cut may be in.
If it is false in only some, that is a gap until the recording decides:

| The recording shows | The boot |
| --- | --- |
| That each other node had recorded its stop, or was found not running and has started again | Began a run |
| That the booting host found an earlier life running, a message between an earlier life and a later one, or a later event of an earlier life on the same machine | Began none |
| Only a later event on another machine, or after the time of day has gone back | Stays in doubt, since the clocks may differ |
| That a node which recorded no stop did not answer the booting host within 2 s, or that a release before 0.4.0 booted | Stays in doubt |

Each version of the design is held to its own invariants. While a group runs two versions, those that both have must hold as one of them reads the state, through the migrations. `InMixedModel` is `TRUE` then. Any other [is a gap](bugs/a-dead-machine-switches-an-upgrades-new-invariant-off.md) if it does not hold while the nodes that lack it are dead.

`check`, `build` and `simulate` do so too. With small values, every run of a step is compared. With large ones, each rewritten statement of each node has a budget:
over 100,000 puts to a growing table, or about 4 million elements of values that the design's spelling builds anew. Its comparisons then go on in bursts, and whenever the variable reaches a new size, four times for each doubling.
The verdict counts the steps that were compared and those that were not, as `rewritten_steps_compared` and `rewritten_steps_not_compared` in `--json`. A statement that a node ran, and that was never compared, is a gap.

A digest is of what a step puts, and not of what the node then holds. So each checkpoint is compared with the replayed state. Four times a second, a node also reads back about 32 KiB
around the latest edit of each table of strings, and the next 32 KiB of a round through all of it. A busy table is read about every two seconds.

The report names each macro that was not run:

| The macro | Verdict |
| --- | --- |
| Carries messages between nodes, and uses `FaultsSoFar`, `UnflushedSteps` or `StoredVariables`, has several keys, or shares its link with a multicast or an unmapped parameter | A gap once a node uses it, unless you give `--skip-macros` |
| Is on a timer, a clock, a nonce or an external resource that is read and written, and needs more than its own accesses, such as `FaultsSoFar` or another variable | The same, unless a process or a constant that only the model has drives it |
| Stands in for the world: it is on a port or a channel, or it is a detector, a ticker, a boot, a gauge, or a link's length or switch that reads the model's state | No gap. Reads are held to the real resource's rules, so a promise that `build` refuses is not checked once you waive it. |

A [replaced machine](../docs/operating.md#procedures) that runs on is checked as far as its copy goes, and then leaves a lost tail. Its keepers leave it once they hear of the replacement.
They may hear late. So if no known life of its sender explains a message or a fence's answer, a checker waits 15 s, and fails it only if the host that read it knows of no later machine. If that cannot be shown within a minute, the read is a gap.

- A node read a message whose sending is lost. That can happen when a host and both its keepers fail together, or when the copy was behind.
- A disk was lost or replaced by an old one, and its copy is missing, damaged or short, or was behind.
- A host's log is behind its [receipt](../docs/runtime.md#recovery), and no live copy has what is missing.
- A host rebooted on a copy of its whole cluster folder, unless a live copy goes beyond its log and another node of the group lost nothing then.
- A host lost its power for over 2 s while its copy was not live, unless its whole group did. It may have come back on an old disk.
- Old log was deleted before it was checked, or was skipped [for lack of memory](../docs/recording.md#while-the-cluster-runs), or was checked without an invariant or a macro that you now ask for.
- Invariants could not be evaluated for over a second, because a node's log was missing or behind. A checker makes up for that when the log comes, unless over a minute and 512 MiB of its groups' logs (with `--disk`, at most an eighth of that budget) have gone by. It keeps that much log meanwhile.
- An invariant became false as a node came back without flushed events, and half of its group or more had lost some.
- A node used [a macro that cannot be run](../docs/recording.md#a-designs-own-macros).
- The recording has no step, or checking was cut short.
- A step, a macro or an invariant is beyond [a limit of the evaluator](../docs/limits.md#designs), such as the depth of a recursion. After such an invariant, the rest is still checked.

In `--json` each has a `kind`, such as `lost`, `deleted`, `unjudged` or `limit`. A gap begins at the last checked event. Its `milliseconds` is the least length that the recording shows.

While a host does not answer, its checker goes on with the other nodes. The verdict lists what is lost if the host never returns, and takes that back when it does, even if the checker has restarted meanwhile.
A gap of that kind shows only once it has lasted a minute. Until then the verdict falls behind, `problem` names the host, and `verify` waits. A checker that restarts leaves its groups to the next until its own machine's hosts answer.
If over 131,072 of its messages have been read that its copy lacks, the checker waits for it for a minute, and those are then an `abandoned` gap.
Only a replay of the group's whole logs, such as `verify` makes of a stopped cluster that has deleted none, can close that.

## Upgrades

A version is its sources, its settings but for checks and waivers, and the release of instep that builds it. So `upgrade` also brings a newer runtime to an unchanged design.

The folder remembers each pass, so an upgrade after `--check-only` starts at once, and so does the reversal of a checked upgrade. If the change cannot be reversed, or the way back fails its check, the upgrade says so and goes on.

A rule reads the data as it was, without its own migration's `fields`. Of a global with a part for each node, it may read only that node's. With `--unchecked`, the rule's text must show that, as `[s \in DOMAIN old.held |-> F(old.held[s])]` does.

A stored record that is [boxed](../docs/compiling.md#types), or that a step assigns to by a computed name, as in `till[name] := 1`, needs `forward` for a new field: `upgrade` refuses `fields` alone.

Another largest integer id among the processes of a design with [mailboxes](../docs/mailboxes.md) needs a full stop.

The search is bounded, and `--effort 10` makes it ten times as long. A check that [breaks connections](../docs/resources.md#broken-connections) is searched twice: without breaks, and then with them.

An old step that keeps a history, as `ghost := F(ghost, ...)`, calls the new design's `F`, unless a migration has a `forward` or a `back`.
A new property about a new volatile variable must hold once all nodes are new.

A check is left out if it has no process, and reads no module that declares the nodes. Every other must give a mixed model, and there must be one, or the result is `incomplete`. A design that cannot be [checked with faults](../docs/resources.md) has none. [Plain processes](../docs/mailboxes.md) have one only for a full stop,
if they are `durable`, and keep their globals, their initial values and each mailbox's `kind`, `to` and `forget`, with no migration. A design without a model needs `--stop` if it stores nothing, and otherwise `--unchecked`.

The check does not see liveness, deadlock, or a fault that needs a longer run than the model's. A property that cannot be evaluated on what old nodes leave is `incomplete`.
So is a rolling change of a design that release 262fd4c or an earlier one built: bring this release first, with the design unchanged.
Old nodes get no request that only the new version's commands make. That is told by a literal, or by an integer of a new command that no old one can put in that field, even with its range widened to 0.

- An id holds in both directions. It lapses when either version's code there changes, or a deployed constant that this code uses.
- A waiver holds only while all its ids do, since one edit may make up for another.
- Run `accept` again after a further change. It removes the ids that have lapsed, and the others keep their reasons.

A new command is no edit if it [waits for a level](../docs/upgrading.md#features-of-your-own-design), or if the design has one node and [declares](../docs/commands.md) it.
Its code must be behind a test such as `c.op = "debit"` or `c.op \in {"debit", "credit"}`: as the condition of an `if`, an `IF` or an arm of a `CASE`, as a disjunct, or as the first conjunct.

A `.cfg` file gives a constant one small value in both versions. If they deploy it with different values, the search sets them apart:

| The `.cfg` file's value | The versions get |
| --- | --- |
| Is one version's deployed value | Their deployed values |
| Is another integer | That integer for the version with the lesser value, and twice as much for the other; three times for a second constant, and so on |
| Is anything else | No different values, so this search cannot see the change |

The result is `incomplete` if the properties hold only for the `.cfg` file's own value.

A `.cfg` file's value can also hide a change, as `Fee = 0` hides that a fee is charged. So if code computes with a constant, and either of them changes, each check that gives it another value is searched again with the deployed one,
and with 2 in place of a 0 or 1. If a constant takes the place of an equal literal, it keeps its deployed value in that upgrade.

While no host has converted its data, that needs no `back` and no check, and an upgrade to a third design does it by itself.
- **If a host comes back on a copy of its disk from before an upgrade,** it converts that once every other host answers, and goes on as with any old disk. The folder keeps each version's binary for that. A copy may be refused if that is missing, if its version was reversed, or if its migrations cannot run in one change: move it away.

A reversal compiles the old design again if its binary is of a release that cannot undo a migration safely, or cannot read today's logs. If the upgrade is not finished, the hosts that still run that release
then restart at once, and every machine must answer. That needs `--stop`, unless a host has refused the upgrade.

`instep upgrade DESIGN --dir D --stop` changes every host or none. In its mixed model all nodes are old at first, and one step restarts them all, migrates their data and loses all messages.
So it finds a wrong migration, and replicas that stop at different entries and would apply the rest differently. Each host then tries the conversion without writing, and if one cannot, the cluster keeps its design.

To add commands without a waiver, make the level from a list of their ops, as in `level = "Len(NewCommands)"`, and add each at its end. Keep ops in a field of type `Str`, and use a string that the old version's code lacks.
Code that uses the level or its list changes with each command. Name the code that only holds commands back with them, as in `level_gates = ["IsDisabled"]`; any other is an edit. A named set of ops may be listed there too.
`level_tests = ["Since"]` names operators that are false until the level has enabled their last argument, so that code behind one is no edit either.
Old nodes can then never read such a command, and the search finds a message that would bring them one. Any other feature behind a level is [an edit](../docs/upgrading.md#edits).

## Limits

- Dead nodes are found by UDP on the peer ports. Where that is blocked, `CLUSTER NODES` and `INFO` report healthy nodes as failed.
- A client that has been silent for a second can send just as a restarting host closes its connection. That request's outcome is unknown.

- The checker gets only spare memory and bandwidth, and a quarter of a full machine's processor time. If it stays behind for long, hosts delete events that it has not checked, and the verdict is `gaps`. The same goes for a skipped time in which the nodes' memory was full.
- A disk or a power supply that is lost within seconds of faults of both its [keepers](../docs/recording.md#copies), within a second of its checker, on a full link, or while the checker is over 2 GiB behind or the copies are beyond their budget, can leave a gap. On one machine or two, a host has only one keeper.

- If most machines of a group start on an earlier `cluster.toml`, they take its passwords until they have heard from another machine.

- A library that connects directly, and not through [the proxy](../docs/proxy.md), is on its own in these ways. [`strict_writes`](../docs/proxy.md#strict-writes) shuts out its writes that have no id.
  - With [their defaults](../docs/store.md#client-settings-for-failover), go-redis, ioredis and redis-py resend a write when a connection breaks, and it may apply twice.
  - redis-py's asyncio client does so whenever a leader moves, if it is older than 7.2 or is not recognised by its greeting.
  - redis-py can run a pipeline out of order when a leader moves, if threads share its client.
  - A library that pauses within a pipeline while the lead moves can [resend it out of order](../docs/store.md#what-an-error-means).
  - In `DBSIZE` and `SCAN`, redis-py 4 and ioredis can count a group twice if its lead moves just then, and redis-py before 4.6 can skip one after a failover.
- Through the proxy, a library [still resends](../docs/proxy.md#what-it-cannot-hide) if the proxy itself is killed or paused, or if a pipeline outlasts the library's timeout.
- node-redis fails a call that it sends to a former leader just as its new map arrives. That call has no effect, unless the former leader has stalled.

## The store

ioredis, node-redis and, from 7.2, redis-py's asyncio client are given nodes' addresses only.
A host's *home groups* are those whose first node it holds. While a host leads no group, slot maps name its home groups' leaders by their nodes' addresses.

| Address | Stands for | If it does not lead such a group |
| --- | --- | --- |
| A node's | Its group | `CLUSTERDOWN`. Reload the map. For node-redis 4, it asks the leader. |
| A host's | Its home groups | It asks the leader, so hosts must reach each other's ports for clients. |

While all of a group's nodes are dead, `CLUSTER SLOTS` names a stand-in: a free port of the host that was asked, where these two commands always fail.
It lets node-redis start, which connects to every master. Behind a firewall, set its `minimizeConnections`.
redis-py adds the address in a `MOVED` to its map, and could then count a group twice. So a host sends it, and any client that names no library, by way of the stand-in
to a leader that is away from home. If a firewall shuts that port, such a client gets a connection error, and must reload its map.

Suppose that a client pipelines `SET a 1`, `SET a 2`, and a deposed leader answers the first with `MOVED`. Then the second does not run either, so the client can send both to the new leader, in order.
A pipeline's redirects for one group all name one address, unless the client pauses between two commands until it has been sent every reply. That looks like two pipelines, and a library may resend them side by side.
Redirects also come in a healthy cluster, when [leaders move](../docs/runtime.md#moving-leaders).

The connection stays barred for that group, and no time lifts the bar. If the lead returns to a host's address, or to any that node-redis 4 is at, a library gets `ASK`, and only resending that command behind `ASKING` lifts it.
Any other connection is closed once it is silent, after its redirects. One that never is gets `ASK` with the node's address.

redis-py's asyncio client repeats other tasks' writes when it gets `MOVED` or `CLUSTERDOWN`, so from version 7.2 a node gives it `ASK`, and a follower closes the connection at its `ASKING`.
It then reloads its map and tries again, so leave its retries on. To tell it from redis-py's other client, each connection of that one waits 20 ms as it opens. Slot maps for it and for node-redis take 100 ms.

Writers that outrun the network or the disks only wait longer. They are also slowed while a follower that is far behind gets a snapshot of the table.
Each run of a command that you have added then costs as much as the values of its keys, since those are sent again.
When more than four connections begin to read one slot at once, the rest wait for the first reply, which shows whether its value is large.

While a node's [memory or disk is full](../docs/operating.md#memory) and the ids outweigh the group's keys and values by over 64 KiB, the group forgets the older half of them every 2 s. Their tickets are then too old.

The gateway knows a library by the name that it gives with `CLIENT SETINFO`, so leave that as it is. Under another `lib_name`, or on a connection whose greeting stalls for 20 ms, redis-py's asyncio client gets `MOVED`, and can apply writes twice when a leader moves. Without its name, ioredis can count a group twice.

Give each thread its own redis-py client if the order within a pipeline matters. A shared one can send a pipeline's first commands to the former leader and the rest to the new one, and then resends the first.

Do not use the asyncio client of redis-py 7.1.0. It sends a pipeline's commands for slot 0 to random nodes, so they can run out of order even in a healthy cluster.

A timeout below 1.5 s can fire while the write is still under way, so with one, turn resends off or use `ONCE`.

A scan gives each key that was there from its start to its end, and none twice. Cursors are below 2^53, and stay good when leaders change:
a node's at the group's new leader, and a host's at any host.

Each unsettled reply but `OK` counts for 128 bytes and its text. Beyond 4 MiB of those, the group settles the stalest sessions itself.

## Simulation, load and faults

The invariants are those under `invariants` in `instep.toml`, and those of the `.cfg` files that use only the nodes' own state. Those include a check's own module's, and each `[]P`, `~<>P` or `Init => []P` in a `PROPERTY`. The report names each property that says more, since only the model can judge that. Operators are replaced as the `.cfg` file says, and constants keep their deployed values.
Each is judged in the seeds whose faults its checks allow, and the report names those that no seed could judge.
If one holds only within the model's bounds, such as `count \in 0..3`, leave it out with `--skip-invariant`.

Integers, lengths and counts are drawn on both sides of each constant in the compiled code, up to 1 MiB (half of that in JSON) and 2,000 items.
A command that mostly gets errors also tries what an argument of the same name, such as `session`, had when another command succeeded.
A JSON field also gets each constant that selects something there in the specification, even a `Str` that the port refuses. At the end, clients read back each key that they used, or wait for one more answer if the port has no keys.

`chaos` and `judge` end by sending each declared write straight after each other one, on a new key and with equal arguments, unless the specification has no keys. So a write such as `DELIFEQ` takes effect even in a short run.

`simulate` ends by sending each write that takes a text twice on a new key, short and long in each order, with a read behind them. The long text is just over the design's largest bound up to 16 KiB. Random draws met that case less often with each command that a design gained.

The report counts each command's requests, and lists the branches that never ran: the design's labels and statements, and the specification's `IF` and `CASE`. The exit code is 3 if:

- the design has a port for clients and no [specification](../docs/testing.md#a-specification), and does not say so with `none = true`;
- it has a second port, or sends a request a further and different reply, or a reply to no request, and that port is not listed as `unjudged`;
- no request on some port was answered, the search for an order gave up before some answer, or a seed's recording is beyond [a limit of `verify`](../docs/limits.md#designs);
- in most seeds the design stopped answering: most requests got no answer and fewer than 100 got one, or under one in 20 of the later half did;
- [some kind of request](#simulation-load-and-faults) was never answered;
- after the faults, a request got no answer although its node answered a later one of that command. `chaos` waits 30 s for such a request. For `simulate` it is enough that no node answered that command;
- `chaos` got under 10 answers after its last fault. It goes on for up to 15 s, until it has those of one second at its rate, or 300;
- a declared command got nothing but errors. `judge` excuses one that was always refused, as a new one is during an upgrade;
- some branch of the specification never ran, and no request changed its state, or a command that writes never did;
- the specification's state changed, but less than once in two seeds;
- the specification tests an equation about a JSON request alone, and none of 1,000 or more that were drawn met it;
- on a JSON port, a branch never ran that does more than answer, and that the request alone chooses or must be valid for. A [waiver](../docs/coverage.md#waivers) of its name excuses it.

**Kinds of request.**

A request without an answer fits any history, so each request is also run through the specification, in the state that it met. Requests are of one kind if they share:

- the outcome of one of its tests: a comparison, a condition, a conjunct or a disjunct, in any operator that `apply` calls;
- a value, a size or a set of fields, in the same place;
- the outcomes of all its tests, alone, with such a value, or with the reply that it gives.

Each kind must be answered at least once, if it was sent too often for faults to explain its silence. The report names the test or the value, and one such request.

A design may drop a request to which its specification gives no outcome, as in `ELSE {}`. It may also drop a string that the specification treats like any unknown one, unless one of its own requests has it, its code compares that field with it, or it takes made-up names in that place.

Once the rate times the latency nears `--connections` times `--pipeline`, requests queue in the load itself, and the report says how many.
A write that gets `OOM` is sent again until it is taken. For an outage of a second or more, the report lists which addresses were tried, and what each said.

Where several loads write one group, another's value counts as stale only if this one had read it before it wrote the key. That is kept for about a million keys.

A client knows only roughly when its request ran, so near an expiry allow both outcomes. After an unknown outcome `to` is in the year 9999, and in a seed with a clock that is behind `from` is 0.

```tla
Apply(s, request, during) == {Serve([s EXCEPT !.open = @ /\ t <= s.closes], request) : t \in {during.from, during.to}}
```

## Backups

Exit code 2 means that nothing was written or loaded, as when the file is damaged or of other [migrations](../docs/backups.md#backups-and-migrations), or the cluster has other data.
Exit code 3 means that the command was interrupted, that a group did not answer for `--timeout`, or that the file's folder could not be flushed: run it again. With `--json`, `keys` counts the file's records but for expiries, and `one_moment` says whether a backup's groups share their moment.
Exit code 1 means that the backup is written, but has keys that lay in a group which does not own their slot, or that a restore would refuse it.

To fix the moment, the tool asks every leader to *hold* its writes. Once all hold, it releases them, and then reads each group as it was. Writers wait for about one round trip
to the farthest leader, and reads go on unless they follow a write on their connection. The tool prints how long that took.

| Event | Result |
| --- | --- |
| A hold is not released within 80 to 100 ms | The leader ends it, and the attempt is void. The tool tries again for `--timeout`, with pauses of 200 ms or more. |
| A group that has not been read changes its leader, or another backup begins | The whole backup begins again, up to 20 times. Until then a leader [moves](../docs/runtime.md#moving-leaders) only off a sick or stopping host. |
| The tool is killed or stopped | Writers go on within that time. |

No clock decides whether a backup is right. If requests take some leader more than 80 ms to reach, as from afar or in an overload, most attempts are void. Then run the tool nearer, or raise the period of `holdTimer` in `instep.toml`.
A leader keeps the old value of each key that is written until its group has been read, which at worst doubles its table.

The file holds keys and values in the clear, and only its owner can read it.
It replaces an earlier file of its name only once it is complete and has passed a restore's check. One that fails, as for a value over [the limit](../docs/backups.md#the-file), goes beside the earlier file, with `.unfit` after its name. A tool that is killed leaves a `.partial` file, which you can delete.
Neither command takes `-` or a pipe for its file.

Meanwhile `instep status` counts the groups as not serving, and their `serving` metric is 0, so `InstepGroupDown` pages. `up`, `restart` and `/readyz` take them as they are, since the restore needs them.
An interrupted restore can be resumed from any machine with the same file. To give one up, make a new cluster.
Two restores of one file may run at once. Of two different files, one is loaded and the other is refused.
If the keys do not fit in the hosts' [memory](../docs/operating.md#memory) or disks, it waits for `--timeout`, says so, and exits with 3. Raise the budget, restart, and run it again.

An import need not name any, and backups of commit 262fd4c and before do not. A design that has such migrations refuses that file, unless you state that its data has had just those, in order, as with `--migrations=cents,mills`.
A design that has none loads it as it is.

So is one with a row that is neither a whole number of 64 bits, with no leading zero, nor `Pack(<<Pack(<<table, key, ...>>), content>>)`.
An import, which is any file that lacks `created` or `migrations`, is also refused if an expiry is negative or its key has no value.

## Credentials

- A password is text in UTF-8, of at most 16,000 bytes.

Each change starts from what the hosts have. Run one `rotate` or `replace` at a time: a host refuses a change if another has come between.
A machine that runs puts its `cluster.toml` right if an earlier one is put in its place.

If no host that answers has the folder's latest passwords and authorities, `rotate` and `replace` change nothing. Take `cluster.toml` from a machine that runs.

- Peers prove to each other that they know the cluster's secret. Each order to the admin endpoint is signed with it, for one use at one process, so an order that is overheard can be neither repeated nor changed. The secret also lets `upgrade` send a binary to run.

To show clients a different certificate on each machine, put `cert` and `key`, as PEM text, under `[tls]` in that machine's `cluster.toml`.

## The proxy

- A write: Has three arguments less than [the store's limit](../docs/store.md#limits). A declared command counts as a write if any of its forms is one, and its other forms are refused.

| What | Bound | Past it |
| --- | --- | --- |
| Clients | 10,000 | `ERR max number of clients reached` |
| Unread replies of a client | 32 MiB | Its commands wait. Past 128 MiB, large replies become errors. |
| All clients' buffers | 512 MiB | Each client's bounds on bytes are 128 times smaller. |
| Requests that have partly arrived | 512 MiB | A further one of over 32 KiB is not run. |

A group gets at most three connections from a proxy: for lone reads, for other small commands, and for large values, scans and deep pipelines.
A read counts as large by its slot's last reply. So a pipeline that unexpectedly reads hundreds of MiB delays the group's other clients, whose commands can then time out.
While many clients are active, the proxy gathers their commands for up to 5 ms. [figures.md](figures-0.4.0.md#the-proxy) has what that saves.

## Tests and releases

A fifth load, `checking`, has one group of 417,000 keys, one keeper and its judge, and runs until that has saved twice and each host has written two checkpoints.
It counts the stream's bytes and its replay. `state bytes` are those that the judge saves or the keeper fetches, and `state instructions` save them and digest the checkpoints. It leaves out the keeper's instructions, and invariants.

- The tests of `e2e`, `ops/cluster` and `ops/chaos` keep their folders in `/dev/shm`, if that has 16 GiB free. On a disk, compilers' writes can slow flushes until they fail. The audit uses the disk, and `ops/chaos` tests the store's promises on both.

`scripts/quick` vets the module, and lints the packages that differ from `main`, or from a commit that you name. It tests those packages and their direct importers,
the layers and the list of known issues, and simulates eight seeds of the store. It leaves out the packages whose tests take minutes, and names those that you changed: run their tests yourself.

A count fails if it is over 3% above [the table](../internal/selftest/storesim/costs.toml). If the rise is the price of something, update the table in the
same commit, and say why in the journal. A fall of over 10% fails too, until you lower the table.
Instructions are those of amd64 with AVX2, and a new version of Go can move them. The counts leave out the kernel, the collector, cache misses and pacing, which only `bench` measures.

`TestStore` runs each seed twice: with all faults, where a gap may be right, and as `lossless`, where the recording must pass.
The simulator replaces the kernel's sockets and files, and has one thread. So it finds no data race, and no bug in the code that calls the kernel.
To cover a new resource in `conform`, give its `effects.go` a statement that uses it.

## The store's model

`designs/replication/instep.toml` lists the configurations. They are of these kinds:

| Nodes | Search | Covers |
| --- | --- | --- |
| 1 | Every state | Every command, pipelines, full memory, scans and backups |
| 1 | Every state | The order within an entry: any three writes, small or large, on one connection or two, and twelve SETs and INCRs |
| 2 | Random walks | Batches of up to twelve requests, with real limits, keys of up to 16 KiB and values of up to 1 MiB |
| 3 | Every state | Two requests, two election timeouts, and a crash at any step |
| 3 to 5 | Random walks | Many faults of all five kinds, elections, snapshots and the operator's orders |
| 3 | Random walks | `trust` that gives up committed entries, and the return of a node that has them; runs of `trust` that know nothing of each other, with and without lost disks |
| 1 and 3 | Every state, and random walks | Request ids that are forgotten early, only when memory is full, while the level moves |
| 1 and 3 | Every state, and random walks | Sessions, through failovers, snapshots, full memory, `trust` and changes of level |
| 2 | Every state | That a snapshot sends and installs each stored variable, those that you add included |
| 3 or 5 | Every state of a plot | Changes of leader, late messages, and nodes that rejoin with old disks |

| Configuration | Nodes | Covers |
| --- | --- | --- |
| `tour-commands.cfg` | 1 | Every command of the library's own machine |
| `tour-lone.cfg` | 1 | Request ids, restores, backups, pipelines, timeouts, full memory and levels |
| `tour-sessions.cfg` | 1 | Sessions and numbered writes |
| `tour-pair.cfg` | 2 | Unknown outcomes, real slots, batches, waking from rest, and moves of the lead |
| `tour-group.cfg`, `tour-wide.cfg` | 3, 4 | Failover, rest, laggards, the operator's orders and rounds of reads |
| `tour-snapshots.cfg` | 3 | Snapshots that meet writes, short memory or a change of leader |
| `tour-trust.cfg`, `tour-outdated.cfg` | 3 | Blank disks, `trust`, and a node that does not know its level |

`instep.toml` waives 31 outcomes of conditions. Many take a message that comes very late, and eight cannot decide. Three more waivers are for choices that cannot be empty. Each waiver has its reason.
The client that may send anything fits only `reclaim.cfg`, with two requests, and is waived elsewhere. Connections break in `tour-lone.cfg`.

A *lull* follows the faults. Any minority may stay cut off, the leader included, as long as the rest are a quorum. Nothing more is lost, fails or is asked.
A timer fires only when no node can take another step: the leader's beat or, if nobody beats, each node's election timer in turn.

| Invariant | Says |
| --- | --- |
| `ElectionsEnd` | There is a leader before any node has timed out more than three times. |
| `LullsHeal` | Within six beats it serves and owes no reply, and each node that it reaches is sure and has applied the whole log. |
| `NodesFallIdle` | Nodes do not answer each other for ever. Only `stalls.cfg` has this one. |

A lull begins in every state of `succession.cfg`, `corners.cfg` and `rest.cfg`, in each state of `hollow.cfg` with a snapshot under way, and now and then in the walks.
These checks name no step and no message, so they hold for another protocol too.

`mutants.toml`, in the store and in its library, lists the [mutants](../docs/coverage.md#mutation) that are known to outlive the checks, each with the reason why it cannot give a wrong answer.
The reasons are a model's arguments, not proofs. Most of those mutants only slow the store, stall it, or use more memory.
None has been through the whole of every check; [the journal](store-mutants.md#how-far-the-mutants-were-run) says how far they were run.
They were last counted for the design of commit d6d4553, where the checks killed 1,546 of 2,313. Today's design may have survivors that are not listed.

## Declared commands

With `routed_by = "FIELD"` under `[resource.NAME]`, `build` refuses a write whose request does not fill that field with a `:key` argument, and a read of one group that fills it otherwise. The design can then rely on owning [that slot](../docs/library.md#strings-and-integers).

With `is_read = "OPERATOR"`, it refuses a command whose `reads` is not what that operator says of its request.

A client would resend a redirected request behind the later ones of its pipeline. So `moved` waits for their answers, and becomes a plain error if one of them may have run.

- `trust`: The operator vouches for this disk; see `instep trust`. The group's sure nodes get the order too. `term` is a term far beyond any that the group has used, as in `'[op \|-> "trust", n \|-> term]'`. If the design has a `@status` variable `lineage`, a `Seq(Bytes)`, the argument `lineage` is its next value, which ends in a new random id. The design must then [ignore other histories](../docs/protocol.md). Without one, `trust` refuses while a node is absent.

`X` is a field such as `balance` or `result.balance`, `reply` for the whole reply, a string or an integer. If `X` is unset, or a model value such as `NULL`, the client gets a null; `error` then gives `ERR outcome unknown`, and `moved` the leader as far as it is known.

## Splits

Both models start as a real node does, with the values under `[initial]`, even beyond the model's bounds, and lack the branches under `never`.

A step that a `CONSTRAINT` drops is in no history. If the split model drops a step and the unsplit one, after the same history, drops none that changes the same constrained variables and takes the same request, if any, the result is `incomplete`. Widen the constraint.

A comparison says nothing of code that it never ran. So the result is `incomplete`, and names the place, unless each of these happened in a comparison that reached some hard case:

- Each compiled branch ran, as [coverage](../docs/coverage.md) counts them.
- Each condition in compiled code was both true and false. That holds wherever it is written: in an `if`, an `await`, an `IF`, a filter, an argument or an assignment, however far from a split.
- Each operand of `/\`, `\/` or `=>` decided both ways. So `if (a \/ b)` needs a step with only `a` true, one with only `b` true, and one with neither. An operand also decides if the next ones then have no value.
  In `if (c.op = "x" /\ p)` with no `else`, another kind of `c` need only have come, whatever `p` was.
- Each condition of an `IF` or a `CASE` whose value is `TRUE` or `FALSE` decided too: its other outcome would have given another value, or none.
- A connection broke on each port whose closings a node reads. With `Urgent` or `MayFail`, that takes `MaxBreaks = 1`.
- Each read of a batch gave two requests, and each `for` went round twice.
- Each `with (x \in S)` found `S` empty, unless `S` is a list such as `{a, b}`, or reads only requests, timers, detectors and gauges.
- Each constant condition had the value that it has under `[constants]`. So had each other constant that a node's code or initial values use, but for the model's bounds: numbers, infinite sets and the processes' ids.

A place counts only in a step that was compared, or as the reason that a step was blocked. A step that a constraint drops does not count, nor does the value of a `with` that the step does not use.
A place in an operator or a macro counts once it has happened for any caller.

A split can let a step through that the unsplit model blocks, so guards must have blocked too. An outcome that only blocks a step, or lets it do nothing, is not needed in two cases:
the condition reads only requests, timers, detectors and gauges, or it compares part of a message with constant strings.

A waiver without a digest takes that of the one named `splits: reviewed #DIGEST`. A [library](../docs/settings.md#libraries)'s are written so, and `--renew` puts that one in your own settings.

A history has each request and each close of a client, each [broken connection](../docs/resources.md#broken-connections), and each reply that reaches a port, whether or not a client of the model takes it.
On a JSON port, the order of a connection's replies is part of it.

`up --replicas` changes a constant, and with it the code that must have run. `up` names what is missing.

## Coverage

- No check starts with every `Boot` founded, as a new cluster does. A check does not count if its constraints or its own `Next` read a boot or `FaultsSoFar`. If it has a constraint or its own `Next`, and other starts too, a node must have read its boot while it was founded.: `founding of boots`: Let one check start with each boot as `Boots(ids)`, without such constraints.

- Its own macro cannot be tried: it is on a port, a boot or a memory gauge, has several keys, needs another variable, counts to 399 or more other than in a bound on which its write waits, has too many choices to be tried beyond its numbers, or has no initial value to start from: `untried macro on clients`: Use the standard macro.

In that search `LinkCapacity` bounds no link, and what a constraint says of this one is left out. If the model then has over 200,000 states and ten times its own, or is far deeper, that is a hole too.

It is a hole too if a property or a step uses the link's variable, or another that its macros assign. A waiver skips the second search. `split`, `upgrade` and `mutate` use the design's own macros.

It may not take it apart, compute on it, compare it with anything else, pick it with `CHOOSE`, or put something else in its place.
It may assert anything, and assign anything to a variable that only the model has, and that no macro of the resource reads.
A channel that has one slot may mark it empty with one constant. An input that nothing writes may make up its requests.

A branch has run once a check with a property has taken a whole step through it. Replays do not count. Random walks do, but any edit
changes the walks, so reach a rare branch with an exhaustive check if you can.

These need not run:

- a branch that the constants of `instep.toml`, or its `never`, rule out;
- a branch with `assert FALSE` or `await FALSE`, which is the way to write a case that cannot happen;
- a branch on which the whole step does nothing, such as the unwritten `else` that drops an unknown request;
- code that only assigns ghosts, asserts or prints.

## Model checking

An arrow is a value that one process put in a shared set, bag or sequence, and that another took out or chose in a `with`. That covers links, ports and mailboxes.
In plain TLA+, each action has a lane. With `--json`, each step has all its `changes`, and also `alias` and `received`.

What is not in this table is refused, with exit code 2.

| Expression | Can be read in |
| --- | --- |
| `TLCGet` of `"level"`, `"config"`, `"duration"` or a register of `TLCSet` | Any formula of a check |
| `TLCGet` of `"queue"`, `"distinct"`, `"generated"`, `"diameter"`, `"initial"` or `"stats"` | The properties, constraints and postconditions of an exhaustive check. If any but a postcondition reads them, the check has one worker, and counts as TLC does with one. |
| `Trace`, of `TLCExt` | The actions, properties and constraints of an exhaustive check |

A temporal formula such as `[](line <= Len(Log) => [](line > Len(Log) \/ TLCGet("queue") > 0))` gets TLC's verdict. One whose verdict could depend on when TLC evaluates it is refused.

A specification with a conjunct such as `[]P`, which rules out states, is refused. So is the PlusCal option `noDoneDisjunct`,
and an option of fairness that the translator would ignore, as in `(wf, nof)` or `(lineWidth 100, wf)`.

  But outside an algorithm's steps, `<<a, f>>[1]` and `[x |-> a, y |-> f].x` do not need the function or infinite set `f`.

## Resources

- **A restart publishes 0.** A write withdraws the old value at once, and other nodes see the new one when its step is flushed. So a fence is not a [split](../docs/splitting.md).
- **A host holds a port's requests** until a majority has been seen. It lets them go as soon as that cannot happen, because nodes publish something else, are suspected, or run a version without the fence.
  A command without `reads = true` never waits. If it is behind a read of its connection, or among over 64 requests, all of them go on without the fence.
- **`verify` holds each answer against the other nodes' logs.**

The model has this fault on each port that a node reads via `PortClosed`, or of which a client asks `PortIsOpen`. Its budget, `MaxBreaks`, is apart from `MaxFaults`, `MayFail` and `FaultsSoFar`.
It can multiply the states by ten or more. The models of `upgrade` have it too, and those of `split` if a node reads `PortClosed`.

Fairness forces no answer that a real resource need never give. A step must happen only if it stays enabled whichever of these answers its node keeps getting:

| Resource | Can keep answering |
| --- | --- |
| `Detector`, `MemoryPressure` | `FALSE`, or 0. With an `Unlimited` budget, any answer. |
| `Timer` | `TRUE`, until its budget is spent. Also `FALSE`, if its node keeps restarting it, after a restart in the same step, or if it has a `min_round_trip`. |
| `Clock` | `MaxClock` |
| `WallClock` | any time |
| `LinkLength` | the number of messages on their way |

Each node has its own answers. A restart does not count against a step if the timer had expired, and that alone enabled the step.
Nor does it under strong fairness, if the node keeps waiting for that timer where the step is enabled.
A step that needs three timers at once is forced only if its node at last leaves all its timers alone.

So a design that waits in `await down[n]` for a lost message fails its check of liveness. Send again on a timer. This is for the standard macros; a design's own get plain fairness.

## Mailboxes

- A function that a step builds anew, as in `[p \in S \|-> IF p = self THEN 1 ELSE f[p]]`: Only the values that change are written, if `S` is its `DOMAIN`, or the set of its first keys as a constant, a variable that nothing assigns, or the `DOMAIN` of a global that keeps its keys. Otherwise all of it is. `DOMAIN f` reads all of `f` if any step may change its keys.

- Each of several equal messages to a set may arrive after the one before has been taken, as may one that the reader has added itself.
  If a loop that sends them may go on for ever, two on their way stand for any number. A loop is known to end if each round moves a *counter*:
  a variable that no endless loop moves back. The moves are `n := n + 1` or `n - 1` with any constant, `Append`, `Tail`, and `with (x \in S) { S := S \ {x} }`.
  It is also known to end if that follows from a few hundred small values of variables that only its process writes, without a quantifier.
  A counterexample with "any number" of copies is searched for again with every copy kept. If that search has no end, the result is `incomplete`.
  A reader that counts the copies of an endless loop needs a bound.

A send waits while its receiver's box or reliable link is full, so nodes can deadlock where the model, with its few messages, does not. `build` requires one of these for each node, and takes any `while` to go on for ever:

- All that is ever sent to it fits.
- All that is under way fits, since no loop sends more than it takes, as with requests and replies.
- From each label it is sure to go on to take any message, and on the way waits only to send to nodes that are safe without it. A branch beside its sends does that, as does a process that only receives.
- For plain nodes: no box was full in a check with the real cluster's constants, and no constraint or view.

A take counts if it is a read of a link, or a whole assignment such as `box[self] := Tail(@)` or `box[self] := @ \ {m}`.
If a node has none of these, `build` exits with 3. If the design never has `capacity` messages under way to one node, say why:

A `with` over more than 4,096 values waits as a whole if the step may then send to such a node. The bound is 64 for each of two nested choices, and 16 for each of three. A step's first choice of a message has none.

- its `capacity`: How many messages a box holds, 65,536 by default. When it is full, as many sends can wait at each sender. After that, a branch that sends to that node waits, and the others go on. Nodes that all wait so [deadlock](../docs/mailboxes.md#full-boxes).

The addition may be inside an `IF`, a macro or an operator, and a receive may give a tuple or a record of the message and the rest. An addition to a bag must add the same whatever the bag holds, so it cannot have a cap.

In a counterexample the step `Arrive_NAME` delivers a message, `Repeat_NAME` one of "any number" of copies, and `NAME_transit` has those that are on their way.
If no step can tell the difference, the model has just the states that TLC finds.

## Settings

It judges any other macro by a few trial reads and writes from each initial value, with the constants of `instep.toml` and of each check, and [refuses](../docs/coverage.md#what-build-requires) one that fails or that it cannot try.
The trials do not see a promise about later states.

Each node has its own channels. So `build` refuses a step that writes an `input` or reads an `output`, two inputs with the same `replies`,
and a node that uses only one of an input and its replies.

Where several nodes have an input with `replies`, give each its own in the model too: map both ends as `x[_]`, use them at `self`, and let one process of a node read and one write.
If they share them in the model, any node could answer any client there. `build` accepts that only in two cases:

- The nodes read nothing else from outside, such as a link.
- One process of each node reads a request and writes its reply by turns, on every path through its labels, and no definition or model's client reads the replies.

An output's values are in memory. A restart loses those that are untaken, and so does a fault in `check`. A value goes only to a client that is
still there: one that has closed its half is first sent a space, to find that out. A client that leaves while its value is on the way loses it.

A line has at most 1 MiB, and a connection is not read while 1,024 requests lack a reply, or 64 once those of all connections come to 4 MiB. Once they come to 32 MiB, it is not read either while its own come to 1 MiB.
If the client of a connection that is not being read may have gone, it is sent a space every 5 s to find that out. The unread lines of one that has gone are lost.
A client that has closed its half waits 10 s for each reply, or while it is not being read, up to 20 s after the last reply to it or to an earlier request of any client. Its requests then get `outcome unknown`, its first unread line an error, and the connection ends.
The host cannot see that a half is closed while the news waits behind more lines than the kernel holds, or if only TLS says so.
None is read while the node has 32 MiB of requests unread. To make room, it then drops those of closed connections that no step would take, and logs that. A line that is too long, is not JSON or lacks its newline gets an error, and ends the connection once the earlier lines have their replies.

This is the heart of a primary-backup store's file. One global is seen through three macros, and
the primary is the lowest replica that the reader does not suspect:

```toml
never = ["failLabel"]

[resource.network]
kind = "reliable-link"
views = { NetworkToggle = "LinkEnabled", NetworkBufferLength = "LinkLength" }

[resource.fd]
kind = "detector"
period = "2s"

[resource.primary]
read = "IF ~fd[1] THEN 1 ELSE IF ~fd[2] THEN 2 ELSE NULL"

[resource.getInput]
kind = "input"
type = "{key: Bytes}"
replies = "getOutput"

[resource.getOutput]
kind = "output"
```

## Compiling

Even with `--unchecked`, these are errors at their line, if they are wrong in every use of their operator:

- a field that the record cannot have, unless the design tests a `DOMAIN` for it, or writes it in a record with one of this record's fields;
- a record that is written with a misspelling of a field that others have;
- arithmetic on a string, a string operator on an integer, and a comparison of the two.

A variable may hold both strings and integers. To have that refused, give it a `@type`.

A step whose operators take too much work to see through, such as a chain of eight conditional updates, is compiled as it is written.
A key that can fail, such as `hold.card` behind `hold # NULL`, is tried first. If it has no value, that run builds the whole value as written. A function of strings inside another container is held in a tree.
So is a value that passes through a recursion which is no plain loop. `build` names that line, since it copies a few pages at each step.

A stored variable may hold an earlier version's data, so its integers are never taken to be small, and it is boxed if no step shows its type.

A variable that starts as a model value may be that too.
So may a message or a reply, or a part of one, where a step can put `NULL` or an unset variable. A boxed value is taken to hold any model value of the design, in any place.

A condition that can fail is evaluated even if nothing depends on it. A name of a `with` or a `LET` that nothing uses is not, as in TLA+.

A compiled design must do what its checked model does. So `build` refuses what a real cluster would lack, and says what to do instead. For example:

- a link that starts with a message, or a port, clock or boot that does not start as `Ports`, `Clocks` or `Boots` makes it;
- a variable that is declared as `x \in S`, unless `[initial]` chooses its value;
- a process of the model that writes a variable which compiled code reads;
- compiled code that reads `FaultsSoFar`, `UnflushedSteps` or `StoredVariables`, which only the model knows;
- a `.cfg` line that replaces an operator which compiled code or its initial values use. If that is a bound, such as a limit on a size, state its real value under `[constants]`.

## The language

A search looks into a set's parts from the left, until one decides: `1 \in (1..2) \cup {f[x]}` is `TRUE` even if `f[x]` fails. A listed set, a `UNION` and a set that `with` has named are computed whole.

An annotation that no variable takes is refused: one before a blank line, on a label or a process, or on a `ref` parameter whose global lacks it. So is one in the middle of a variable's comment, and a near miss such as `@Durable`, `@ durable` or `@persistent`.
To mention one, put it in backquotes. A `@type` on a definition or outside the algorithm is left to other tools. `build` also refuses `@durable`, `@lazy` and `@status` on a resource.

After the statement `Confine(f, keys)`, each assignment to the function `f` in the rest of the block asserts that it touches only those keys. That includes the macros which the block calls.
A key that an assignment names counts even if its value stays the same, as when an absent key is removed. So each assignment must apply `:>` with `@@`, `EXCEPT`, `Remove` or `RemoveAll`
to `f` itself, with keys that read no variable. They may use a name that was bound before `Confine`, unless it depends on `f`. A filter's condition is ignored. If `keys` reads a [ghost](../docs/language.md#annotations), only the model has the assertions.

`Confine(f, keys, strayed)` asserts nothing. The block ends just before the first assignment that names another key, and the variable `strayed` says whether it did.
Earlier assignments stay, so the design must undo them if it wants all or nothing. Such a block has no label or jump.
If `f` is marked `@confined`, the block may read and assign only `strayed`, ghosts, and variables that have that mark too. So the design knows all that it must undo. An `assert` or a `print` may read any.

As in PlusCal, `f[a] := @ - 1 || f[b] := @ + 1` is one `EXCEPT`, so the second `@` sees the first clause.
A procedure cannot be given one of its own variables by `ref`, directly or through another procedure.

`verify` cannot follow a step that contained one of [a node's limits](../docs/limits.md#designs), unless that is the depth of a recursion.

## Time

1. A leader *polls* the wall clocks of its group, and notes the latest time that a majority has reached.
2. While its own clock is from that time to 500 ms later, it goes by its own. Otherwise requests that need the time wait for a new poll, and get its result.
3. An entry begins with that time if it has a timed command, or if a deadline has passed. Each replica then moves its `now` forward, rings alarms, and sweeps some expired keys.
4. Every read is answered at `now`. If the leader's time would give another answer, the read waits for an entry with that time.

A group without deadlines reads no clock. An idle one with deadlines looks at its clock every 50 ms, and records and sends nothing until one has passed.
`Timekeeping.tla` has the first two steps, and `Agendas.tla` the third. [The journal](time.md) has the options that were tried.

## Real clients

- `reply.LABEL`: TLA+ for what the client gets when the process leaves that label, or has run that [branch](../docs/settings.md). It may use the process's variables, and the names of the step's `with`. Mailboxes are as the step found them, and all else as it leaves them. `check` evaluates it, and fails if a request can come to a second reply, since a later request could get that. If the process passes over old messages, reply at a label that only the right one leads to.
- `rounds`: Whenever the process is done, its own variables get their initial values, and it begins again. `check` explores that many rounds, and fails if one can leave a message for the next. A real run has any number. It uses its request ids again, so give none if a server remembers ids: that would take a new request for a copy. If the process has a loop, raise the loop's bound under `[constants]` instead.
- `values.NAME`: The set that real runs have for `with (NAME \in ...)`, such as `"1..1000000"` or `"STRING"`. As with `[constants]`, `check` covers only the model's set. `build` briefly searches the model with this set's extremes too, and refuses it if a step then fails. A failure that it misses, such as a sum that overflows after many requests, stops that node, and a durable one at each start.

If the process comes to its next request or its end without a reply, the client gets an error that says `outcome unknown:`, or `null` if the settings have no reply at all. But a label that both takes requests and receives goes on waiting for one.
There, give a reply also to each branch that ends a request without a message, as in `reply."loop/2" = "TRUE"`.

A request restarts each `[timeout]` of its process, except those at labels that take requests.

## The bundled designs

A request must have all its fields. Those that an operation does not use can be 0 or `""`.

**`lock`** takes `{op, token, value}`. Nodes 0 to 2 take `acquire`, which gives a token, and `release`. A lease ends by itself after 500 ms.
Node 3 is the vault, which takes `read` and `write` unless it has seen a higher token. If a reply's `ok` is false, wait a random time and ask again.

**`ledger`** takes `{op, account, ledger, payee, amount}`. Node `i` is ledger `i + 1`, with accounts 1 to 100. `transfer` moves `amount` from `account` to account `payee` of `ledger`,
and its result is `committed`, `aborted` or `refused`. `balance` gives what `account` holds, and `open` the number of unsettled transfers.

**`register`** takes `{op, n, expect}` at any node. `add` adds `n`, and `swap` sets `n` if the value is `expect`. The result is `ok` with the value before, `invalid` for another `op` or a sum past 64 bits,
`busy` if nothing was done, or `unknown`. After the last two, wait a random time before trying again.

**`replicated`** takes `{op, n, item}` at any node. `count` adds `n` to the counter, `add` and `remove` change the set, and `read` gives both.
An addition wins over a concurrent removal, and is refused after 10,000 of them, or once a node's own come to its equal share of 60 MiB.

## Changing the library

- The tool carries `designs/replication`, so build it again after you edit that.
- `instep build designs/replication` runs the library's whole gate, and `instep split designs/replication --renew` renews its waivers. Code that the store's commands do not reach needs a command in `Sample+Commands.tla`.
- For a new command, follow [the example of DEBIT](../docs/commands.md#add-debit-to-the-store). Give the workload enough examples to take each of its branches.
- Add a new branch of the server's loop to `Prompt` in `Schedules.tla`, unless it waits for a message or a timer.
- Send a new stored variable in `SendPiece`, under its own name, and take it in `Install`. If it is each node's own, list it in `OwnVariables` instead.
- If a step begins to test a size, see that `Paddings` in `Bounds.tla` has one on each side.
- If a lull needs a new timer, give it a budget in `Lulls.tla`.
- If you change `Rules.tla`, make sure that the safety argument still follows from the new rule.
- A new early send or `@lazy` variable needs a plot that reaches [its hard case](../docs/splitting.md#how-a-declared-split-is-judged).
- A new branch, or a new operand of a condition, needs a [tour](../docs/store-model.md#tours) that lets it decide, unless a command of the workload does.
- Run `instep mutate designs/kv --in` with the names of what you changed.
- Run `go test ./internal/selftest/storeplant`, which plants mistakes that the checks must find. Move a plant whose text you have changed.
- In a copy, run `instep split DIR --renew` and `instep build DIR`, and commit the `.json` and `.sum` files that they write.
