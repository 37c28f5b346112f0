# The journal

Each entry records one decision: the problem, the options that were tried with their figures, and the choice.
An entry is as of the time when it was written. [The manual](../docs/README.md) describes the product as it is.

## Bugs

- [Each bug since 262fd4c, with its cause and its fix](bugs/README.md)
- [The manual's exceptions, and where its pages disagreed](exceptions.md)
- [What became of the disagreements and weakened promises of 0.5.0](promises-after-0.5.0.md)
- [Suspicions about restores and slow disks that did not show](suspicions-of-restores-and-slow-disks.md)
- [An outside test of seals, and of settings while a machine is dead](testing-seals-and-settings.md)
- [Tests that changed with the fixes after 0.5.0](tests-after-0.5.0.md)
- [The last check of 0.6.0, and what its fixes cost](last-check-of-0.6.0.md)

## The language and its meaning

- [The front end supplies the translation's names without translating](front-end.md)
- [The evaluator, which is what a design means](evaluator.md)
- [Comparing values of different kinds](comparing-kinds.md)
- [Dividing an archetype by subject](parts.md)
- [Replication as a library](libraries.md)
- [Time and expiry](time.md)
- [Ids that last as long as their clients ask](ids.md)
- [One sequential machine, checked alone](machines.md)
- [Steps that take a batch of requests](batches.md)
- [A run of requests as one value](runs.md)
- [Compiling ordinary PlusCal](plain-pluscal.md)
- [Real clients for a plain design](plain-clients.md)
- [How a check finds a reply from a late message](late-messages.md)
- [Running designs that were written for PGo](foreign-designs.md)
- [One meaning for the model and the runtime](one-meaning.md)

## Model checking

- [Remembering what a step did, for speed](remembered-steps.md)
- [Random walks that reach deep faults](guided-simulation.md)
- [Checking models that we did not choose](other-peoples-models.md)
- [Counterexamples that a person can read](counterexamples.md)
- [TLCGet's counts](tlc-counts.md)
- [Faults and splits as a transformation, and why the flush split is safe](split-model.md)
- [Judging a split by clients' histories](comparing-histories.md)
- [Refusing what no check covers](coverage.md)
- [Searching again with the standard link, in place of trying a macro](standard-link.md)
- [Mutating a design](mutation.md)
- [What a remembered pass depends on](stamps.md)
- [Running the gate's searches side by side](gate-in-parallel.md)

## The compiler

- [Inferring types](type-inference.md)
- [Refusing misspelt fields](misspelt-fields.md)
- [Editing in place without breaking value semantics](edits-in-place.md)
- [A step costs what it changes, however it is spelt](spellings.md)
- [What first drafts cost](first-drafts.md)
- [Checking the rewriting against the design as written](auditing-the-rewriting.md)
- [Refusing what the compiler would leave out](leaving-nothing-out.md)
- [The tool on macOS](macos.md)
- [Generated Go that can be read](generated-code.md)
- [The cost of a step](step-cost.md)
- [Hashing each value once](hashing-once.md)
- [Cheaper steps and tables](steps-and-tables.md)
- [Flat views, and loops over batches](flat-views.md)
- [A table of strings that the garbage collector need not scan](byte-table.md)
- [Loading a batch's keys when its lookups begin; huge pages; cells](expected-keys.md)

## Running steps

- [Giving every choice its turn](fair-choices.md)
- [A failed step stops only its node](failed-steps.md)
- [Containing errors of evaluation](containing-errors.md)
- [Commit and abort for a user's resource](embedding.md)
- [A memory budget, and pressure as an input](memory-budget.md)
- [Waking the flush, and pacing](flush-thread-and-pacing.md)
- [A fence: one round trip for the reads of all groups](fence.md)
- [Batching by policy: epochs, and followers that lag](epochs.md)
- [Interleaving replies with looks at the peers](interleaving.md)
- [Flushes that wake no thread](submitted-flushes.md)
- [Slow turns](slow-turns.md)
- [Pacing by queues](queue-pacing.md)
- [One throttle](throttle.md)
- [The headline beside its roofline](headline-roofline.md)
- [Reads that ride ahead of a write](riding-ahead.md)
- [The layout that `plan` picks](default-layout.md)
- [Where the slowest requests lost their time](stalls.md)
- [Two long outages, and the tail of failovers](long-outages.md)
- [Thin and full links](thin-links.md)
- [Timers that follow slow disks](slow-disks.md)

## The log

- [The recording is the write-ahead log](recovery-by-replay.md)
- [One log format for six needs](log-format.md)
- [Log format 5](format-5.md)
- [One durable write for a small flush](one-write.md)
- [Checkpoints by the time of a recovery](checkpoints-by-recovery.md)
- [Garbage, refilling, and other profiles](profiles-0.5.0.md)
- [How the log file is written](log-writes.md)
- [The unflushed tail in shared memory](log-tail.md)
- [Segments at high rates](segments.md)
- [What a bad disk may cost](damage.md)

## Clients

- [A proxy beside the application](proxy.md)
- [Epoll, and how to wait](client-io.md)
- [A second thread for clients](client-thread.md)
- [Descriptors and buffers](client-budgets.md)
- [What one client can do to the others](one-client.md)
- [Storms of handshakes and of requests for the map](storms.md)
- [The Redis gateway's holds, barred connections and bounds](gateway.md)
- [Shortcuts for commands and replies](shortcuts.md)
- [Commands that a design declares](declared-commands.md)
- [One address for each host](host-addresses.md)
- [Telling clients which nodes are dead](dead-nodes.md)
- [The JSON port's cost](json-port.md)

## Checking recordings

- [Checking by replay, in bounded memory](trace-checker.md)
- [The speed of replay](replay-speed.md)
- [Replay as a package of its own](replay-package.md)
- [Checking what left a node, and when it sat idle](checking-outputs.md)
- [What happens after a digest: late outputs and stored values](after-the-digest.md)
- [A limit of the trace checker is a gap](limits-of-verify.md)
- [Checking while the cluster runs](always-checking.md)
- [What the running checker spends](checker-costs.md)
- [One copy of a group's tables in the checker](shared-tables.md)
- [Copying logs to another machine](copying-logs.md)
- [One stream from a step to its checker](one-stream.md)
- [What checking costs on a network, and where the tails came from](checking-on-a-network.md)
- [Checking the way from a log to its verdict](checking-the-stream.md)
- [A cheaper stream, and a cheaper keeper](a-cheaper-stream.md)
- [A lazy standby](lazy-standby.md)
- [Replication goes before checking on the network](yielding-the-network.md)
- [A share of the processor for the replay](a-share-for-the-replay.md)
- [Gaps that came and went as machines returned](passing-gaps.md)
- [The checker's own states](saved-states.md)
- [A judge that a simulator can drive](the-judge.md)
- [The checker at the target's size](checking-at-size.md)
- [The verdict when a machine is lost](lost-tails.md)
- [Gaps that only the running checkers had](false-gaps.md)
- [No gap when a minority fails](minority-gaps.md)
- [Reading a recording as a list of parts](reading-parts.md)
- [What a broken-off recording proves](broken-ends.md)

## Operating

- [Founding, finding and fencing processes](operating.md)
- [What starting a cluster costs](starting.md)
- [Restarting in about the time that reading the state takes](fast-restart.md)
- [When a draining host may stop](draining.md)
- [Placing groups in zones](zones.md)
- [Cells, and who checks them](cells.md)
- [Placement is a table](placement-table.md)
- [Moves: a node goes by a fork of its host's log](moves.md)
- [Commands finish without a dead machine](absent-machines.md)
- [Repair without an operator](repair.md)
- [Commands and metrics on many machines](large-clusters-commands.md)
- [Moving leaders off busy hosts](balancing.md)
- [Moving leaders off sick machines](sick-machines.md)
- [Changing a design on all hosts or none](changing-designs.md)
- [Checking an upgrade before making it](rolling-upgrades.md)
- [Judging constants and full stops](judging-changes.md)
- [The limits of an upgrade](limits-of-an-upgrade.md)
- [Translating messages at the sender](translating-at-the-sender.md)
- [Edits are accepted by name](accepting-edits.md), which replaces the prover and the rules for limits
- [Migrations of stored data](migrations.md)
- [Backups and restores through the design](backups.md)
- [A backup of one moment](one-moment.md)
- [Backups through failovers](backups-through-failovers.md)
- [The keys that a command writes](written-keys.md)
- [Rotating passwords and certificates](rotation.md)
- [Incarnations: telling a group's histories apart](incarnations.md)
- [Messages between groups](messages-between-groups.md)
- [Transfers between groups](transfers.md)
- [An operator's ordinary acts](operators.md)
- [A library for the metrics](metrics.md)

## The store

- [The shape of its design](store-design.md)
- [Making its model small enough](store-model.md)
- [Rules for each step, and invariants of a real run](store-rules.md)
- [Invariants at every step](invariants-at-every-step.md)
- [Its surviving mutants](store-mutants.md)
- [Mistakes that its checks must find](planted-mistakes.md)
- [Elections that end, and order within an entry](progress-and-order.md)
- [A lost disk under a design that cannot tell](lost-disks.md)
- [Whether a disk is new, current and the only one](freshness.md)
- [A clean stop that survives a reboot](seals.md)
- [One function weighs what referees say](weighing-referees.md)
- [Failing over in milliseconds](failover.md)
- [Overload, and snapshots under load](overload.md)
- [Sessions: numbered writes for the proxy](sessions.md)
- [The cursor of `SCAN`](scan.md)
- [Fixed groups for each address, so that any map lists every key](home-groups.md)
- [A stand-in for a group with no node left](stand-in.md)
- [Lifting the bar after a redirect, without a timer](lifting-a-bar.md)
- [Maps that a client edits](patched-maps.md)
- [The libraries with all defaults](libraries-with-defaults.md)
- [Making the first version faster](store-speed.md)
- [Where its time goes](where-the-time-goes.md)
- [What it did for each request that the hand-written store does not](against-the-peer.md)
- [One hot group on more cores, and fused steps](hot-group.md)
- [Why the headline fell behind release 0.2.0](headline-losses.md)
- [Tracing that loss, and the copy's cost](headline-traced.md)

## Testing

- [The simulated network, disk and clock](simulator.md)
- [Simulating any design](simulating-any-design.md)
- [No pass for what was not judged or tried](judging-whole-histories.md)
- [Finding the requests that a design never answers](unanswered-requests.md)
- [Testing a resource against its model](conformance.md)
- [Following real runs of random designs in the model](random-designs.md)
- [Checking answers from outside](checking-answers.md)
- [Checking transfers, ids and expiry from outside](auditing-payments.md)
- [Judging transfers with the tool alone](judging-transfers.md)
- [Testing backups of transfers](testing-backups-of-transfers.md)
- [Checking a release from outside](release-checks.md)
- [One more try at the fixes of 0.5.0](accepting-the-fixes.md)
- [Tests that failed once](test-stability.md)
- [Tests that had been eased, or never ran](eased-tests.md)
- [Tests that failed by chance](chance-failures.md)
- [Tests on a busy machine](tests-on-a-busy-machine.md)
- [A full disk in CI](a-full-disk-in-ci.md)
- [Counting what an operation costs](ratchet.md)
- [Measuring what checking costs](measuring-checking.md)

## Measurements

- [An instrument that can see a gain](paired-benchmark.md)
- [Resolving a gain of 2%](levers.md)
- [One machine, after the levers](one-machine-runs.md)
- [Tuning the hand-written stores](peers.md)
- [The first runs on separate machines](scale.md)
- [Release 0.2.0 on many machines](scale-0.2.0.md)
- [The target on 40 machines](target-runs.md)
- [The main job's time, beside the hardware's limit](time-of-the-main-job.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The figures of release 0.3.0](figures-0.3.0.md)
- [The figures of release 0.4.0](figures-0.4.0.md)
- [Measuring release 0.5.0](figures-0.5.0.md)
- [Release 0.2.0 beside the work on 0.3.0](figures-during-0.3.0.md)
- [Failover and sick machines](failover-runs.md)
- [Tests that had been eased, or never ran](eased-tests.md)

## Exact rules that the manual leaves out

- [The language, the checks and the tools](corner-cases.md)
- [Operating, recordings, upgrades, the store and more, as of 0.5.0](exact-rules.md)
- [The compiler and random walks](compiler-details.md)
- [The runtime's thresholds](runtime-details.md)
- [The trace checker](recording-details.md)
