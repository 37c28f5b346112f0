# Bugs

Each entry says who found a bug, how it showed, what caused it, how it was fixed, and which test shows it.

## Open, wholly or in part

- [A resize and a repair renew the secret at once](a-resize-and-a-repair-renew-the-secret-at-once.md)
- [A kill during recovery is called damage](a-kill-during-recovery-is-called-damage.md)
- [A replay went back to an old copy, and called a message unsent](replay-goes-back-to-an-old-copy.md)
- [A rolling restart failed node-redis's writes](restart-fails-node-redis-writes.md)
- [ioredis waits for a paused leader](ioredis-waits-for-a-paused-leader.md)
- [A host's fault soon after its checker's gave a gap](a-fault-after-its-checkers-gives-a-gap.md)
- [A lost machine at the peak leaves a gap](a-lost-machine-at-the-peak-leaves-a-gap.md)
- [The verdict falls behind where hosts fill a machine](the-verdict-falls-behind-on-pinned-hosts.md)
- [A resize at the peak stalls groups, and every verdict](a-resize-at-the-peak-stalls-groups.md)
- [A wiped follower did not catch up over a thin link](a-wiped-follower-is-slow-on-a-thin-link.md)
- [Copies beyond their budget can leave a gap](copies-beyond-their-budget-leave-a-gap.md)
- [A partition of over a minute left a gap for good](a-long-partition-leaves-a-gap.md)
- [`trust` during the upgrade from 0.4.0 leaves a row out](trust-during-an-upgrade-leaves-a-row-out.md)
- [A real client's value can stop a plain design's node for good](a-real-clients-value-stops-a-node.md)
- [A letter of over 64 MiB blocked a durable mailbox for good](large-letter-blocks-a-durable-mailbox.md)
- [A power cut before a host's first boot cost it its founding](a-power-cut-spoils-the-founding.md)
- [A migration's rule on a large variable passes the memory budget](a-rule-reads-a-large-variable-whole.md)
- [Reads of large values that a new leader has not seen stall its other clients](unseen-large-reads-stall-a-group.md)
- [A command that a user added kept a snapshot from ending](an-added-command-stalls-a-snapshot.md)
- [A dead referee keeps a majority down after a reboot](a-dead-referee-keeps-a-majority-down.md)
- [A machine's commands are inlined into very long methods](a-machine-is-inlined-into-long-methods.md)
- [A library's key prefix sent money to another account](a-key-prefix-sends-a-transfer-to-another-account.md)
- [A write doubled if the proxy was killed or paused](a-killed-proxy-doubles-a-write.md)
- [An application that stands still for its library's timeout doubles a write through the proxy](a-paused-application-doubles-a-write.md)
- [go-redis resends a pipeline whose replies take over 5 s to arrive](a-thin-link-makes-go-redis-resend.md)
- [While a group is down, a stall of 60 ms stops a counter of another group](a-late-error-stops-another-groups-counter.md)
- [A pipeline behind a locked payer fills the gateway's window](a-pipeline-behind-a-locked-payer-fills-the-gateways-window.md)
- [With their defaults, go-redis and ioredis apply increments twice in a failover](failover-doubles-increments.md)
- [phpredis took a read that timed out for a missing key](phpredis-reads-a-timeout-as-a-missing-key.md)
- [A map with two nodes of one group can count it twice](two-masters-count-a-group-twice.md)
- [One wrong declaration stopped a group for good](a-changed-command-stops-a-group-for-good.md)
- [An old disk that no copy went beyond passed as a lost tail](an-old-disk-looks-like-a-power-cut.md)
- [ioredis can reorder a pipeline that is redirected](ioredis-reorders-a-redirected-pipeline.md)
- [Flushes of over a second left writes unknown, and made elections long](slow-flushes-leave-writes-unknown.md)
- [The repeat of a forgotten transfer gets `NOFUNDS`](a-forgotten-transfers-repeat-gets-nofunds.md)
- [A resent pipeline read its own later write](a-resent-pipeline-with-ids-reads-its-later-writes.md)
- [A clock that sways ends a lifetime early](a-swaying-clock-ends-a-lifetime-early.md)
- [A write of unknown outcome could land behind its client's command for another group](a-write-of-unknown-outcome-lands-behind-one-for-another-group.md)
- [A copy of a folder that only earlier releases have run in passes for the original](an-unmarked-copy-passes-for-the-original.md)
- [An upgrade that added `SetOp` and `SetAllOp` lost confirmed writes](an-upgrade-that-adds-setop-loses-confirmed-sets.md)
- [`check` refuses some right clients that number their requests](numbered-clients-are-refused-as-late.md)
- [One `TIME` closes the way back to 0.4.0](one-time-command-closes-the-way-back-to-0-4-0.md)
- [Replaced machines that return as a majority confirm writes](replaced-machines-return-as-a-majority.md)
- [Copies of logs filled the disk, and the store refused writes](copies-of-logs-fill-the-disk-and-stop-writes.md)
- [`check` passes a client that finds another number and confirms all the same](a-client-that-confirms-after-a-drop-passes.md)
- [A copy from just before a power cut passed for the latest](a-copy-from-just-before-a-power-cut-passes-for-the-latest.md)
- [`check` refuses a client that acknowledges the late answers which it drains](a-draining-client-that-acknowledges-is-refused.md)
- [A killed proxy forgot the early writes of a long pipeline](a-killed-proxy-forgets-a-long-pipeline.md)
- [A moved node's old address answered for another group](a-moved-nodes-old-address-answers-for-another-group.md)
- [After a failover, a reader of a locked payer holds up its covered debits](a-new-leader-does-not-know-a-stuck-payer.md)
- [A planned handover leaves open transfers unknown](a-handover-leaves-open-transfers-unknown.md)
- [A machine that was paused or cut off took an ended password](a-paused-machine-takes-an-ended-password.md)
- [A request to a slow node can wait 30 s](a-request-to-a-slow-node-waits-30-seconds.md)
- [`check` passes a client that finds a used answer with `\E`](a-search-of-a-growing-set-finds-a-used-answer.md)
- [A node refuses some writes of go-redis's `AutoPipeline`](autopipeline-gets-writes-refused.md)
- [`load` misses a read that is stale by less than a write's latency](load-misses-a-slightly-stale-read.md)
- [Slow commits slow the removal of expired keys](slow-commits-slow-the-removal-of-expired-keys.md)
- [Three intact machines of five do not serve after clean stops](three-of-five-do-not-serve-after-clean-stops.md)
- [`verify` can name the step after the first bad one](verify-can-name-the-step-after-the-bad-one.md)
- [`verify` judges invariants in one order of concurrent events](verify-judges-one-order-of-concurrent-events.md)
- [A disk from before a reversal stays out](a-disk-from-before-a-reversal-stays-out.md)
- [A folder that has missed an upgrade waits long for its refusal](a-stale-folder-waits-for-its-refusal.md)
- [A batch job got other clients' increments refused](a-batch-job-gets-other-clients-writes-refused.md)
- [Two libraries sent a long chain of transfers again](a-long-chain-of-transfers-is-resent.md)
- [A paused copy and its check wait for each other](a-paused-copy-and-its-check-wait-for-each-other.md)
- [The consent to a copy outlives its start](the-consent-to-a-copy-outlives-its-start.md)
- [Only some folders know the shape of left-over rows](a-tables-shape-is-known-to-one-folder.md)
- [A lost follower fills a small disk for 20 seconds](a-lost-follower-fills-a-small-disk-for-20-seconds.md)

## Limits that no fix can remove

- [`split` passes an unsafe case that another hides within the bounds](split-passes-a-case-that-another-hides.md)

## Fixed

A script sorted the bugs from before 0.5.0 by their tests, their commits and their words, so search too.

### Since 0.5.0

- [A chain of transfers within one group times out at the proxy](a-chain-of-transfers-in-one-group-times-out.md)
- [A stall of under `--timeout` doubles a write that has already waited](a-short-stall-of-the-proxy-doubles-a-write.md)
- [redis-py's resend runs again if the pipeline's first write came by itself](a-lone-first-write-hides-a-resend.md)
- [A proxy that has changed clusters doubles writes when it is killed](a-proxy-that-changed-clusters-loses-its-record.md)
- [A restore that outlived the secret exited with 2](a-restore-that-outlives-the-secret-exits-with-2.md)
- [A backup that spanned an upgrade described the old design](a-backup-that-spans-an-upgrade-describes-the-old-design.md)
- [The audit's model let a refused transfer look at its payee](the-audits-model-expires-a-refused-payee.md)
- [The audit's power cut took bytes that had been flushed](a-mock-power-cut-takes-flushed-copies.md)
- [A reversal during a restore left alarms in a design that lacks their op](a-reversal-during-a-restore-strands-its-alarms.md)
- [A test ran `trust` beside a host that was still starting](a-test-trusts-beside-a-starting-host.md)
- [A departed machine's cluster file could enrol for every later secret](a-departed-machines-file-enrols-for-later-secrets.md)
- [`check` passes a client that branches on a late message and then reads the same mailbox](a-late-verdict-in-a-shared-inbox-books-a-fraud.md)
- [One queued debit made a healthy store refuse its payer's readers](a-queued-debit-starves-its-payers-readers.md)
- [`check` passes a client that reads a used answer again with `CHOOSE`](a-used-answer-in-a-growing-set-passes.md)
- [`Try` missed an error in a plain part of `||` that follows a macro](try-misses-a-plain-part-behind-a-macro.md)
- [`build` refused a `Try` over several macros in one `||` as too large](try-over-several-macros-explodes-the-build.md)
- [`check` passes a client that takes a late refusal for its own](a-late-refusal-passes-as-a-timeout.md)
- [The order for payees made short pipelines time out](a-payees-order-fails-short-pipelines.md)
- [A resend that was refused behind a read denied a write that had run](a-refused-resend-denies-a-write-that-ran.md)
- [`check` takes any search of kept messages for a drop](a-search-of-kept-messages-excuses-a-late-one.md)
- [A proxy that stopped removed the next one's record of writes](a-stopping-proxy-removes-the-next-ones-record.md)
- [A machine whose whole disk went back never took the new version](an-old-disk-never-takes-the-version.md)
- [An upgrade that overlapped a resize said that nodes were down](an-upgrade-calls-moved-nodes-down.md)
- [`chaos` on the bank could end without one valid `VOID`](chaos-seldom-voids-a-hold.md)
- [`check` takes twice as long with each `if` in a client's step](ifs-in-a-client-explode-the-check.md)
- [One client that did not read made most writes suspect after a kill of the proxy](one-stuck-reader-makes-every-write-suspect.md)
- [redis-py's asyncio client sent a long pipeline four times through the proxy](redis-py-resends-a-pipeline-at-its-timeout.md)
- [An orderly restart of the proxy let a long pipeline run twice](sigterm-forgets-a-cut-pipeline.md)
- [`status` said "lost tails" after a kill that lost nothing](status-calls-a-restarted-hosts-tail-lost.md)
- [The library's gate found a planted stalled snapshot by luck](the-gate-found-a-stalled-snapshot-by-luck.md)
- [On XFS, a copy that was made after a power cut passed for the latest](a-copy-made-after-a-power-cut-on-xfs-passes-for-the-latest.md)
- [One dead machine kept a planned cluster from being founded](a-dead-machine-blocks-the-founding.md)
- [A lone node's first disk passes while its former referees are silent](a-first-disk-passes-while-former-referees-are-silent.md)
- [A folder that watches a repair keeps the ended secret](a-folder-that-watches-a-repair-keeps-the-ended-secret.md)
- [A node whose snapshot was given up kept its group from electing](a-hollow-node-blocks-an-election.md)
- [A timeout in a second round trip gives each request the last one's reply](a-late-message-in-a-second-round-trip-passes.md)
- [A letter from an overlooked log was called unsent](a-letter-from-an-overlooked-log-is-called-unsent.md)
- [A client that numbers its requests is refused for a message that it drops](a-numbered-client-that-counts-tries-is-refused.md)
- [A reader of a locked payer held up its covered debits](a-reader-of-a-locked-payer-holds-up-its-covered-debits.md)
- [A referee's old disk vouched for another old disk](a-referees-old-disk-vouches-for-an-old-disk.md)
- [A replacement's letter was called unsent while the old machine ran on](a-replacements-letter-is-unsent-for-a-while.md)
- [After a restart, a host confirmed what no referee had heard of](a-restart-confirms-what-no-referee-has-heard.md)
- [A restore took rows of a table that the design lacks](a-restore-takes-rows-of-a-table-that-the-design-lacks.md)
- [A referee that returned stopped a node, for a loss that had been accepted](a-returning-referee-stops-a-node-for-an-accepted-loss.md)
- [A reversal dropped what was written to a new table](a-reversal-drops-what-was-written-to-a-new-table.md)
- [A late message passes if the client takes a fresh one after it](a-second-round-trip-hides-a-late-message.md)
- [go-redis's scan for a tag found no keys](a-tagged-scan-of-go-redis-finds-nothing.md)
- [An interrupted repair never ended the secret](an-interrupted-repair-never-ends-the-secret.md)
- [An old run of `trust` that was cut short made a later one refuse](an-old-cut-trust-refuses-a-later-one.md)
- [An upgrade holds whole programs in a host's memory](an-upgrade-holds-whole-programs.md)
- [Outside the library, a node's `Encode` dropped parts of a value](encode-drops-parts-outside-the-library.md)
- [A fault of the name servers refused logins, and could stall a host](logins-need-a-name-server.md)
- [node-redis scanned a group twice after a failover](node-redis-scans-a-group-twice.md)
- [After a `trust` of old disks, a forgotten settle confirmed a new transfer](old-disks-let-a-forgotten-settle-confirm-a-transfer.md)
- [`split` refuses a right design whose model's client keeps its `conn`](split-refuses-any-client-that-keeps-its-conn.md)
- [The first sum of outputs after a checkpoint was not compared](the-first-sum-of-outputs-after-a-base-is-not-compared.md)
- [The proxy took go-redis's full-duplex stream for one long pipeline](the-proxy-refuses-go-redis-full-duplex-calls.md)
- [`trust` could leave a payer locked, and a repeat paid twice](trust-can-leave-a-payer-locked.md)
- [`trust` went without an offered last copy once the rebuilt node had a term](trust-ignores-the-last-copy-once-the-new-node-has-a-term.md)
- [`Try` misses an error in a macro that reads an earlier part of its `||`](try-misses-a-macro-behind-a-simultaneous-assignment.md)
- [`build` refuses a macro under `Try` that keeps a ghost](try-refuses-a-macro-that-keeps-a-ghost.md)
- [If two nodes answer one message, requests get earlier ones' replies](two-mirrors-answer-one-message.md)
- [A command took silence for the word that no machine had joined](a-command-goes-by-a-folder-that-nobody-confirmed.md)
- [A copied cluster file took `old_disks` back for good](a-copied-cluster-file-takes-old-disks-back-for-good.md)
- [A `DeleteOp` with a word that is no key passed the gate](a-deleteop-with-another-word-never-deletes.md)
- [A file without shapes is read in any](a-file-without-shapes-is-read-in-any.md)
- [On a full store, a pipeline read the payee from before its resent transfer](a-full-store-lets-a-pipeline-read-past-its-resent-transfer.md)
- [A group was said to serve while it swept ended ids](a-group-is-said-to-serve-while-it-sweeps-ids.md)
- [A harmless constraint loses the founding](a-harmless-constraint-loses-the-founding.md)
- [A key longer than its shape overwrote another row](a-key-longer-than-its-shape-overwrites-another-row.md)
- [A table whose key begins with an integer passed the gate](a-key-that-begins-with-an-integer-is-in-another-slot.md)
- [A lone node's old disk went by its own `old_disks = 0`](a-lone-nodes-old-disk-goes-by-its-old-setting.md)
- [go-redis sent a long pipeline again through the proxy](a-long-pipeline-is-resent-through-the-proxy.md)
- [`build` passed a message that writes in another slot](a-message-that-writes-in-another-slot-passes-the-gate.md)
- [A move forgot that a lone node had gone back](a-move-forgets-that-a-lone-node-went-back.md)
- [A new timed command is called an edit](a-new-timed-command-is-called-an-edit.md)
- [A pipeline's later debit passes a resent transfer that is queued](a-pipeline-passes-its-resent-queued-transfer.md)
- [A proxy that was paused through a resize lost the cluster](a-proxy-that-is-paused-through-a-resize-loses-the-cluster.md)
- [A queued debit takes other clients' covered debits into the queue](a-queued-debit-holds-other-clients-covered-ones.md)
- [A reboot in the founding left a cluster that never served](a-reboot-in-the-founding-leaves-a-cluster-that-never-serves.md)
- [A removed machine fetched each new password](a-removed-machine-fetches-the-new-password.md)
- [On a full store, a numbered repeat of a machine's own id got `OOM`](a-repeat-of-an-id-gets-oom-through-the-proxy.md)
- [After one resend, each client got the reply to the request before its own](a-resent-request-gives-the-next-one-its-second-reply.md)
- [`replace` took a host that was restarting for a dead one](a-restart-is-taken-for-a-death.md)
- [`restart` took back an edit that raised `old_disks`](a-restart-takes-back-an-edit-that-raises-old-disks.md)
- [A restore in an unfinished upgrade splits the replicas](a-restore-in-an-unfinished-upgrade-splits-the-replicas.md)
- [A library that loses its route to the leader while idle was not served](a-route-lost-while-idle.md)
- [A row under a long key made every backup unrestorable](a-row-under-a-long-key-makes-every-backup-unrestorable.md)
- [A scan of a machine's strings meets one that the trial put there](a-scan-meets-the-trials-string.md)
- [A command reads a string of another slot as absent](a-string-of-another-slot-reads-as-absent.md)
- [A fee by the day of the week passed without `TimedOps`](a-weekday-fee-passes-without-timed-ops.md)
- [An abandoned repair later removed a healthy machine](an-abandoned-repair-later-removes-a-healthy-machine.md)
- [`check` failed on an assertion about a name of a `LET`](an-assertion-loses-its-let.md)
- [A machine went back unnoticed by all the time in which it was cut off](an-old-disk-loses-all-of-a-partition-unnoticed.md)
- [An upgrade drops an op while alarms are still set](an-op-is-dropped-while-alarms-are-set.md)
- [`chaos` could pass a design that drops requests](chaos-passes-if-the-machine-stalls-through-the-calm.md)
- [Eight added commands reach the level of the fixes](eight-commands-reach-the-level-of-the-fixes.md)
- [EXPIRE on a full store passes the memory budget](expire-on-a-full-store-passes-the-memory-budget.md)
- [`join` said that a removed machine was in the cluster](join-says-a-removed-machine-is-in-the-cluster.md)
- [`simulate`, `chaos` and `judge` passed replies that they could not follow](judge-passes-what-it-cannot-follow.md)
- [Two old disks used their earlier `old_disks`, and the replicas then differed for good](old-settings-on-two-old-disks-split-the-replicas-for-good.md)
- [One queued debit makes a healthy store refuse a pipeline's covered transfers](one-queued-debit-refuses-a-pipelines-covered-ones.md)
- [One session makes another's unsettled replies FORGOTTEN](one-session-makes-anothers-unsettled-replies-forgotten.md)
- [Pipelined APPENDs keep a follower hollow](pipelined-appends-keep-a-follower-hollow.md)
- [`restore` refuses a copy of the folder from before an upgrade](restore-refuses-an-earlier-copy-of-the-folder.md)
- [`simulate` failed a right machine that answers `Pending`](simulate-calls-a-resolved-reply-not-linearizable.md)
- [`simulate` failed the store at its first transfer between slots](simulate-fails-the-stock-store-at-a-transfer.md)
- [Suspicions about the compiler and the gate](suspicions-about-the-compiler.md)
- [The audit of `resize` can take a group's majority](the-audit-of-resize-can-take-a-majority.md)
- [The bank's replicas differ in an upgrade from 0.5.0](the-banks-replicas-differ-in-an-upgrade.md)
- [The checked upgrade from 0.5.0 is not judged](the-checked-upgrade-from-0-5-0-is-not-judged.md)
- [The new tool cannot restore into a cluster of 0.5.0](the-new-tool-cannot-restore-into-0-5-0.md)
- [The checked way back to 0.4.0 is refused](the-way-back-to-0-4-0-is-refused.md)
- [`Try` did not contain an error in a design's own macro](try-does-not-contain-an-error-in-an-own-macro.md)
- [Two old seals undo a `trust`](two-old-seals-undo-a-trust.md)
- [Two seconds of wrong clocks left a group's time ahead for good](two-seconds-of-wrong-clocks-stop-payments-for-a-month.md)
- [`Urgent` made `split` refuse a legal history](urgent-makes-split-refuse-a-legal-history.md)
- [`status` passed a forged letter between two checkers](status-passes-a-letter-between-two-checkers.md)
- [A node that died before an upgrade excused invariants for good](a-dead-node-excuses-invariants-for-good.md)
- [A test gave 30 seconds to a checker that gives way to all else](a-test-timed-a-checker-that-gives-way.md)
- [After damage to a log, `verify` can fail a right run](a-simulated-run-fails-at-a-start.md)
- [A backup leaves out a variable added to the library](a-backup-leaves-out-a-variable-added-to-the-library.md)
- [A box that gains a reader has lost its messages](a-box-that-gains-a-reader-has-lost-its-messages.md)
- [One broken connection ended a restart as bad input](a-broken-connection-ends-a-restart-as-bad-input.md)
- [A setting with a capital gave way to the library's](a-capitalised-setting-gives-way-to-the-librarys.md)
- [A change that is named after its command loses writes](a-change-named-after-its-command-loses-once-writes.md)
- [A changed `lifetime`, or order `old_disks`, is no edit](a-changed-lifetime-or-old-disks-order-is-no-edit.md)
- [A choice named `label` could never be requested](a-choice-named-label-can-never-be-requested.md)
- [With `old_disks = 0`, a clean stop kept three machines down](a-clean-stop-defeats-old-disks-0.md)
- [A client that got `rounds` after it was done lost every reply](a-client-given-rounds-after-it-was-done-loses-every-reply.md)
- [A client's node made up payments](a-client-node-makes-up-requests-behind-an-await.md)
- [A client's large initial range left a run unjudged](a-clients-large-initial-range-leaves-all-unjudged.md)
- [A clogged proxy denied a `ONCE` that had run](a-clogged-proxy-denies-a-once-that-has-run.md)
- [A daily limit passed `build` without `TimedOps`](a-daily-limit-passes-without-timed-ops.md)
- [A dead machine switched the new invariant of an upgrade off](a-dead-machine-switches-an-upgrades-new-invariant-off.md)
- [A death during a resize left two refusals that named each other](a-death-during-a-resize-leaves-two-refusals-that-name-each-other.md)
- [A declared command with the op `join` stopped its group](a-declared-op-named-join-stops-its-group.md)
- [A deposed leader confirms a transfer that reads do not see](a-deposed-leader-confirms-a-transfer-that-reads-do-not-see.md)
- [The fallback of a `TryOr` hid a split](a-fallback-of-tryor-needs-no-waiver-and-hides-a-split.md)
- [A false `await` on a mailbox was never refused](a-false-await-on-a-mailbox-is-never-refused.md)
- [A lone node served its old state on a computer that its host had left](a-first-computer-gives-tickets-again.md)
- [`verify` passed a flag that was set from a private history](a-flag-set-from-a-private-history-passes-verify.md)
- [A failed machine that returned for a moment voided four seals](a-flapping-machine-voids-four-seals.md)
- [A ghost that is made real starts empty, and the upgrade passes](a-ghost-made-real-starts-empty-and-the-upgrade-passes.md)
- [After an old disk was accepted, new payments to other groups vanished](a-group-that-goes-back-loses-its-later-messages.md)
- [A hint of `trust` could empty the last disk with data](a-hint-of-trust-empties-the-last-disk.md)
- [A join while a machine was down let its old disk count](a-join-lets-a-lone-nodes-old-disk-count.md)
- [On a JSON port, any client could send the library's own requests](a-json-port-takes-the-librarys-own-ops.md)
- [A kill during recovery spoilt a seal that had counted](a-kill-in-recovery-spoils-a-seal-that-counted.md)
- [A large credit freezes a bank account](a-large-credit-freezes-a-bank-account.md)
- [A store with one replica served a disk that it knew to be damaged or old](a-lone-replica-serves-a-damaged-or-old-disk.md)
- [A long pipeline of payments gets `TRYAGAIN`](a-long-pipeline-of-payments-gets-tryagain.md)
- [A long string makes every backup unrestorable](a-long-string-makes-every-backup-unrestorable.md)
- [A machine whose disk hung was never repaired](a-machine-with-a-hung-disk-is-never-repaired.md)
- [A message pays into a key that has expired](a-message-pays-into-a-key-that-has-expired.md)
- [A move to an equal disk halved its room, and stopped writes](a-move-to-an-equal-disk-halves-its-room-and-stops-writes.md)
- [After a power cut during its move, a node's old disk served beside it](a-moved-nodes-old-disk-serves-beside-it.md)
- [A new answer that hides an old one is no edit](a-new-answer-that-hides-an-old-one-is-no-edit.md)
- [A new instance on a single node takes another's data](a-new-instance-on-a-single-node-takes-anothers-data.md)
- [A pipeline overtakes a transfer to another slot](a-pipeline-overtakes-a-transfer-to-another-slot.md)
- [A pipeline passes a queued transfer within a slot](a-pipeline-passes-a-queued-transfer-within-a-slot.md)
- [A power cut just after a folder's move lost all that the store held](a-power-cut-after-adopt-empties-the-store.md)
- [A queued transfer pays into an expired key](a-queued-transfer-pays-into-an-expired-key.md)
- [A request in quotes acted on the value without them](a-quoted-request-acts-on-the-unquoted-value.md)
- [A read without a key found other groups' rows absent](a-read-without-a-key-finds-other-groups-rows-absent.md)
- [A refused restore has loaded keys, and the cluster never serves again](a-refused-restore-has-loaded-keys-and-jams-the-cluster.md)
- [A refused reversal stops expiry](a-refused-reversal-stops-expiry.md)
- [A refused transfer erased a colliding id](a-refused-transfer-erases-a-colliding-id.md)
- [A refused `trust` had destroyed the hosts' seals](a-refused-trust-destroys-the-seals.md)
- [A relayed read failed at a null, and lost the maps of RESP3](a-relay-loses-nulls-and-resp3-maps.md)
- [One client's `TIME` let another's read see the write behind it](a-relayed-time-lets-a-read-see-a-later-write.md)
- [One client's `TIME` made the proxy resend another's write](a-relayed-time-makes-the-proxy-resend-a-write.md)
- [A remembered check was not searched beyond its constraint](a-remembered-check-is-not-searched-beyond-its-constraint.md)
- [A repair went on after it was turned off](a-repair-goes-on-after-it-is-turned-off.md)
- [After a repair, the rules paged that a healthy group was down](a-repair-pages-group-down-for-a-group-that-serves.md)
- [A replaced machine did not stop if it had joined](a-replaced-machine-that-had-joined-never-stops.md)
- [A replay from a folder that had missed an upgrade failed the cluster](a-replay-from-a-folder-that-missed-an-upgrade-fails-the-cluster.md)
- [A replay gave `gaps` if one share had no request](a-replay-has-gaps-if-one-machines-groups-are-idle.md)
- [A request computed a client's initial values again](a-request-computes-a-clients-initial-values-again.md)
- [A `resize` beside another said that it had emptied a machine, and had not](a-resize-beside-another-says-ok-and-leaves-the-nodes.md)
- [A resize deleted the only copies of unchecked events](a-resize-deletes-the-only-copies-of-unchecked-events.md)
- [A restore reads rows in another shape](a-restore-reads-rows-in-another-shape.md)
- [A restore runs messages at the time zero](a-restore-runs-messages-at-the-time-zero.md)
- [A `join` that was run again kept the programs of its first try](a-resumed-join-keeps-the-old-design.md)
- [After a reversal, the repeat of an `FCALL once` that had run was denied](a-reversal-denies-an-fcall-once-that-has-run.md)
- [A reversal strands messages, and blocks all later ones](a-reversal-strands-messages-and-blocks-all-later-ones.md)
- [After a reversal, an alarm of the removed op runs as another command](a-reversed-alarm-runs-as-another-command.md)
- [A row's field named `kind` hides an edit](a-rows-field-named-kind-hides-an-edit.md)
- [A sampling checker passed five seconds of split brain](a-sampling-checker-passes-five-seconds-of-split-brain.md)
- [A saved copy of a run failed once its original had gone on](a-saved-copy-of-a-stopped-run-fails-once-the-original-goes-on.md)
- [A slow follower and a paused one end ids early](a-slow-follower-and-a-paused-one-end-ids-early.md)
- [A slow leader's clock forgets ids early](a-slow-leaders-clock-forgets-ids-early.md)
- [A snapshot forgets a payer's lock](a-snapshot-forgets-a-payers-lock.md)
- [One spare with an old secret barred every repair and resize](a-spare-with-an-old-secret-bars-all-repair.md)
- [A starting host told node-redis `NOAUTH`](a-starting-host-tells-node-redis-noauth.md)
- [After a reversal, a table returns in another shape](a-table-returns-in-another-shape-after-a-reversal.md)
- [A timed message that ends a lock passes the gate](a-timed-message-that-ends-a-lock-passes-the-gate.md)
- [A token outlived a `replace` that missed a spare](a-token-outlives-a-replace-that-misses-a-spare.md)
- [A value that spells a locked key is refused](a-value-that-spells-a-locked-key-is-refused.md)
- [Through the proxy, a write of unknown outcome overwrote a later transfer](a-write-of-unknown-outcome-overwrites-a-later-transfer.md)
- [`build` passed a write that answers `TRYAGAIN` after its effect](a-write-that-answers-tryagain-passes-the-gate.md)
- [A write to a locked payer stalled its whole group at the proxy](a-write-to-a-locked-payer-stalls-the-proxys-whole-group.md)
- [After a resize, `SCAN` and `DBSIZE` by an older map skipped groups](after-a-resize-scan-and-dbsize-skip-groups.md)
- [After one timeout, each request got the last one's reply](after-one-timeout-each-request-gets-the-last-ones-reply.md)
- [Alarms of a new command split the replicas during its reversal](alarms-split-the-replicas-during-a-reversal.md)
- [An acknowledged failure came back when a standby took over](an-acknowledged-failure-returns-at-a-takeover.md)
- [A machine that died once it was empty blocked every resize](an-emptied-machine-that-dies-blocks-every-resize.md)
- [An expiry without a string lasted only in the model](an-expiry-without-a-string-lasts-only-in-the-model.md)
- [An import with a malformed message stops a group](an-import-with-a-malformed-message-stops-a-group.md)
- [An unreadable sector in `run/` kept a host with a whole log down](an-unreadable-seal-keeps-a-host-with-a-whole-log-down.md)
- [An unreadable sector near the log's end kept a host down](an-unreadable-sector-of-the-log-keeps-a-host-down.md)
- [A consent was spent before the referee answered](a-consent-is-spent-before-the-referee-answers.md)
- [A consent that came too late waived the checks of a later start](an-unused-consent-lets-an-empty-disk-serve.md)
- [An upgrade and a removal each waited for the other](an-upgrade-and-a-removal-each-wait-for-the-other.md)
- [An upgrade misses a machine that has joined](an-upgrade-says-all-hosts-and-misses-one-that-has-joined.md)
- [`ASK` and a close ended the process of an application on ioredis](ask-and-close-crashes-an-ioredis-application.md)
- [Chosen ids confirm a transfer that never runs](chosen-ids-confirm-a-transfer-that-never-runs.md)
- [Code that reads a variable in `level_gates` is no edit](code-that-reads-a-level-gate-is-no-edit.md)
- [`verify --design` passed steps that it never held against that design](design-flag-passes-steps-from-before-an-upgrade-unjudged.md)
- [A folder of evidence kept a secret that still worked](evidence-keeps-a-secret-that-still-works.md)
- [Failed rotations and a join kept a machine from the roster](failed-rotates-and-a-join-keep-a-machine-from-the-new-password.md)
- [Hosts that had lost their folders in `/dev/shm` kept a rebooted peer out](hosts-that-lost-dev-shm-keep-a-rebooted-peer-out.md)
- [Idle clients left the proxy no descriptor with which to follow a leader](idle-clients-leave-the-proxy-no-descriptor.md)
- [Incoming letters starve alarms and stop a group](incoming-letters-starve-alarms-and-stop-a-group.md)
- [`join` ignored its token, and joined the folder's old cluster](join-ignores-its-token-and-joins-the-folders-old-cluster.md)
- [Lapsed ids with large replies fill the memory](lapsed-ids-with-large-replies-fill-the-memory.md)
- [`load` passed a doubled increment](load-passes-a-doubled-increment.md)
- [`load` passed only errors, and a cluster that had stopped](load-passes-only-errors-and-a-stopped-cluster.md)
- [After a new disk, `log` showed another event than `verify` named](log-shows-another-event-after-a-new-disk.md)
- [`verify --lost` failed a right run once the lost machine was removed](lost-does-not-excuse-a-removed-host.md)
- [Messages used up `Depth`](messages-use-up-the-depth-of-examples.md)
- [`MGET` of several busy payers starves](mget-of-several-busy-payers-starves.md)
- [Money moves after a restore has ended](money-moves-after-a-restore-has-ended.md)
- [After a refused transaction, Predis got other keys' values](multi-shifts-predis-replies.md)
- [Peers' notices held up a host's status](notices-hold-up-the-status.md)
- [`ONCE` never repeats a pending reply](once-never-repeats-a-pending-reply.md)
- [One contained recursion ended the check](one-contained-recursion-ends-the-check.md)
- [One cut link made two machines repair each other](one-cut-link-makes-two-rival-repairs.md)
- [One overlooked record voids a migration's field](one-overlooked-record-voids-a-migrations-field.md)
- [`FCALL outcome` did not give the reply of a `SETNX` that was spelt with `FCALL`](outcome-of-a-nested-setnx-is-not-its-reply.md)
- [`--redact` left recorded values in the reasons of gaps](redact-leaves-values-in-a-gaps-reason.md)
- [redis-rb applied a write twice through the proxy](redis-rb-doubles-a-write-through-the-proxy.md)
- [Remembered lists keep a follower from its snapshot](remembered-lists-keep-a-follower-from-its-snapshot.md)
- [Removing a dead machine left a gap for good](removing-a-dead-machine-leaves-a-gap-for-good.md)
- [During a move, `replace` called a serving majority fenced](replace-calls-a-serving-majority-fenced.md)
- [During a move, `replace` fenced a group's only copy](replace-during-a-move-fences-the-only-copy.md)
- [A machine that was replaced from another folder got an old memory budget](replace-from-another-folder-brings-back-an-old-memory-budget.md)
- [Requests pass alarms that set further alarms](requests-pass-alarms-that-set-further-alarms.md)
- [`resize` found no room where there was some](resize-finds-no-room-where-there-is-some.md)
- [`resize` said that it had rebuilt a plain node, which never ran again](resize-says-it-rebuilt-a-plain-node-that-never-runs-again.md)
- [A `Resolve` in another group answered nobody](resolve-in-another-group-answers-nobody.md)
- [Restored alarms ring with a later time](restored-alarms-ring-with-a-later-time.md)
- [Retrying queued debits passes the memory budget](retrying-queued-debits-passes-the-memory-budget.md)
- [`rotate certificate --revert` locked clients out of a machine that had joined](reverting-a-certificate-locks-clients-out-of-a-joined-machine.md)
- [The manual said that rueidis needs no setting for the proxy](rueidis-cannot-use-the-proxy-with-its-defaults.md)
- [On SIGTERM, the proxy dropped the replies of a client that never fell silent](sigterm-drops-the-replies-of-a-busy-client.md)
- [SIGTERM of the proxy made redis-py apply pipelines twice](sigterm-of-the-proxy-doubles-redis-py-pipelines.md)
- [`simulate` passed the manual's mistaken shop](simulate-passes-a-machine-that-breaks-its-invariant.md)
- [Slow readers made the proxy buffer gigabytes](slow-readers-take-the-proxy-past-its-512-mib.md)
- [`split` did not see what a letter says](split-does-not-see-what-a-letter-says.md)
- [Transfers to a group that was down held up those to healthy groups](stalled-transfers-hold-up-healthy-ones-at-the-proxy.md)
- [`build` did not judge the states between alarms](states-between-alarms-are-not-judged.md)
- [`SumOver` on a large table ends the check](sumover-on-a-large-table-ends-the-check.md)
- [The model waited for locks of other slots](the-model-waits-for-locks-of-other-slots.md)
- [A user's programs inherited root's environment](the-owners-programs-inherit-roots-environment.md)
- [The payer's time erases a payee in another group](the-payers-time-erases-a-payee-in-another-group.md)
- [The proxy admitted a password that had ended](the-proxy-admits-a-password-that-has-ended.md)
- [The proxy dropped the values of pipelined `GETDEL`s](the-proxy-drops-the-values-of-pipelined-getdels.md)
- [The proxy failed a slow reader's commands](the-proxy-fails-a-slow-readers-commands.md)
- [The proxy overwrote a declared command's own id](the-proxy-overwrites-a-declared-commands-own-id.md)
- [The proxy refused an `MSET` of 1,024 pairs](the-proxy-refuses-an-mset-of-1024-pairs.md)
- [The proxy resent a write whose id had ended](the-proxy-resends-a-write-whose-id-has-lapsed.md)
- [The proxy resent any declared command that wraps a write](the-proxy-resends-any-command-that-wraps-a-write.md)
- [Transfers fill a full group's disks and stop it](transfers-fill-a-full-groups-disks-and-stop-it.md)
- [`trust` of sealed hosts compared no messages](trust-of-sealed-hosts-lists-no-doubts.md)
- [`Try` compiled an assertion about a mailbox](try-compiles-an-assertion-about-all-messages.md)
- [`Try` did not contain a value of the wrong kind](try-does-not-contain-an-append-to-a-null.md)
- [Under `Try`, a choice from a large range always failed](try-fails-a-choice-from-a-large-range.md)
- [`Try` kept half of a simultaneous assignment](try-makes-half-of-a-simultaneous-assignment.md)
- [A block that set the flag of its `Try` was cut short on nodes](try-skips-the-rest-of-a-block-that-sets-its-flag.md)
- [At `TRYAGAIN`, libraries resent a write past a later one, or a whole pipeline](tryagain-lets-a-resent-write-undo-a-later-one.md)
- [`TRYAGAIN` made go-redis repeat a pipeline's other writes](tryagain-makes-go-redis-repeat-a-pipelines-writes.md)
- [Of two restores of one file, one is refused for other data](two-restores-see-each-other-half-way.md)
- [`upgrade` calls a renaming in the bank unsafe](upgrade-calls-a-renaming-in-the-bank-unsafe.md)
- [`upgrade` ignores SIGTERM during its search](upgrade-ignores-sigterm-during-its-search.md)
- [`upgrade` passed a wrong migration if the client kept its connection](upgrade-passes-a-wrong-migration-if-the-client-keeps-its-conn.md)
- [`values` of sequences stopped a client's node](values-of-sequences-stop-a-client-node-at-any-request.md)
- [`values` widened every choice of its name](values-widen-every-choice-of-that-name.md)
- [`verify` passed groups that nobody had checked](verify-passes-groups-whose-checking-is-off.md)
- [Through the proxy, one pipeline of large reads times out other clients](large-reads-time-out-the-proxys-other-clients.md)

### The language and its meaning

- [A loop that ends without a counter is taken to send for ever](a-bounded-loop-is-taken-to-send-for-ever.md)
- [Full boxes deadlock nodes that must send before they can take a message](full-boxes-deadlock-nodes-that-must-send.md)
- [`propose` took an account's balance for a ghost](propose-drops-a-balance.md)
- [Two right broadcasts were refused](a-broadcast-over-another-domain-is-refused.md)
- [A bag's operator with a cap was compiled as a plain addition](a-capped-bag-is-compiled-without-its-cap.md)
- [A modelled crash restarted from the least initial value](a-crash-restarts-from-the-least-choice.md)
- [`check` crashed on a module with its own `DiskWrite`](a-definition-named-diskwrite-crashes-check.md)
- [A global that one node only wrote was not treated as its state](a-global-that-is-only-written-is-no-state.md)
- [A plain design's read of another node's part passed as no read](a-key-changes-under-a-name.md)
- [A right macro with a large bound was refused as untried](a-large-bound-makes-a-macro-untried.md)
- [`build` hung on a link's macro with very many choices](a-macro-with-many-choices-hangs-build.md)
- [A plain process that used no mailbox crashed its node](a-process-with-no-mailbox-crashes.md)
- [A restart lost an output's values, though `check` proved that no fault does](a-restart-empties-an-output.md)
- [The model never wiped a node of a declaration with one or two ids](a-small-declaration-is-never-wiped.md)
- [An accumulator escaped the limit of a recursion](accumulator-passes-the-recursion-limit.md)
- [A command that was undone kept what it did to a variable that its author added](an-added-variable-is-not-undone.md)
- [A message that was added to a mailbox with `to` in an unusual way was never sent](an-unrecognised-send-stays-at-home.md)
- [`@` in a simultaneous assignment minted money](at-in-simultaneous-assignment.md)
- [`check` failed a right loop of three sends](check-fails-a-loop-of-three-sends.md)
- [Nodes without a disk let the model wipe a majority of the others](diskless-nodes-let-the-model-wipe-a-majority.md)
- [A restart reset a variable of a durable plain design](durable-plain-variable-reset.md)
- [A `LET` around a recursive call was computed at each use](let-in-recursion-exponential.md)
- [A `@durable` after other words was ignored in silence](mark-in-a-comment-is-ignored.md)
- [An operator inside its own argument hid a read of other nodes' state](nested-call-hides-a-read-of-other-nodes.md)
- [Some PlusCal options gave another verdict than the translator and TLC](options-that-the-translator-drops.md)
- [Two PlusCal options were ignored](pluscal-option-nof-is-ignored.md)
- [Plain designs that keep their keys were refused](rebuilt-over-the-same-keys-is-refused.md)
- [A procedure's variable that came back to it by `ref` lost its writes](ref-through-two-procedures-aliases.md)
- [`register` answered `ok` to an `add` that it did not do](register-confirms-an-add-it-did-not-do.md)
- [`replicated` confirmed additions that stopped all its replication](replicated-stops-converging-past-64-mib.md)
- [A node counted only its own keys of a global that others extend](shared-domain-not-refused.md)
- [A plain host crashed when it reported its variables](status-crashes-plain-host.md)
- [Taking a message and answering it in one `||` was refused](take-and-send-in-one-statement-is-refused.md)
- [The model dropped a third equal message to a set](the-model-drops-a-third-equal-message.md)
- [A process saw a message that the model hid from it](thread-sees-message-for-other-node.md)
- [A global with keys of three parts was shared, and read stale](three-part-key-not-refused.md)
- [A mailbox with keys of three parts dropped every message](three-part-mailbox-loses-messages.md)
- [A write that only dropped keys of another node's part was built, and lost](write-to-other-node-not-refused.md)

### Model checking

- [The gate passes a link's macro that goes wrong only beyond its trials](a-macro-goes-wrong-beyond-its-trials.md)
- [In the model, a send opened a broken connection again](a-send-reopens-a-broken-connection.md)
- [`build` refuses a right lossy macro with many choices, or is slow on it](a-bounded-lossy-macro-is-refused-or-slow.md)
- [A boot in a tuple hid from the founding gate](a-boot-in-a-tuple-hides-from-the-founding-gate.md)
- [The gate passed a design whose check replaced a literal](a-check-with-another-literal-passes-the-gate.md)
- [A connection broke without a restart, and two clients held one lock](a-connection-breaks-without-a-restart.md)
- [The gate counted a founded start that no check took](a-founded-start-that-no-check-takes.md)
- [A founded start counted though no check took a step from it](a-founded-start-that-takes-no-step.md)
- [A link's own macro changed the message, but only in the model](a-links-own-macro-changes-the-message.md)
- [The gate passed a macro that treated some messages unlike others](a-macro-treats-some-messages-unlike-others.md)
- [`check` passed a design that removed a message from a box before it could have arrived](a-message-is-removed-from-another-box.md)
- [A port's own macro changed the request, but only in the model](a-ports-own-macro-changes-the-request.md)
- [A restart before a wait voided strong fairness](a-restart-before-a-wait-voids-strong-fairness.md)
- [`check` asked for a line that the configuration had](a-translation-alone-is-refused.md)
- [A specification's `\[\]P` was ignored for safety](always-in-a-spec-is-ignored-for-safety.md)
- [`check` merged a node's addition to its own set with a message that was on its way](an-own-addition-merges-with-a-late-message.md)
- [The gate passed an own macro that lacked a delivery of the real link](an-own-macro-lacks-a-real-delivery.md)
- [`check` took an algorithm from the notes after a module](check-takes-an-algorithm-outside-the-module.md)
- [TLC passed exported models that `check` fails](export-differs-under-tlc.md)
- [Fairness tried the answers of all nodes' detectors together](fairness-explodes-with-a-detector-for-each-node.md)
- [Fairness forced a false suspicion](fairness-forces-a-false-suspicion.md)
- [Fairness forced a timer that was kept restarted](fairness-forces-a-restarted-timer.md)
- [Fairness forced a timer that stays off on a fast network](fairness-forces-a-timer-that-stays-off.md)
- [Fairness that came through an operator forced a false suspicion](fairness-through-an-operator-is-not-weakened.md)
- [One founded read stood for all of them](one-founded-read-stands-for-all.md)
- [Rewriting waivers damaged `instep.toml`](rewriting-waivers-damages-the-settings.md)
- [The gate said that four right macros change messages](right-own-macros-are-said-to-change-messages.md)
- [With the `RealSlots` that is compiled, the store failed its own check](the-deployed-store-fails-its-own-check.md)
- [The gate passed a macro that it could not try](the-gate-skips-a-macro-that-it-cannot-try.md)
- [`up` took an invariant with a constant that only the model has](up-takes-an-invariant-with-a-constant-of-the-model.md)

### Splits

- [A constraint dropped the step that a split let through](a-constraint-drops-the-step-that-a-split-lets-through.md)
- [One standard port let `split` pass a design whose clients use a channel](a-ping-port-hides-a-channels-split.md)
- [A power cut and a late machine failed a right run](a-power-cut-and-a-late-machine-fail-a-right-run.md)
- [A power cut erased a failure](a-power-cut-turns-fail-into-pass.md)
- [A waiver of `split` outlived an edit of its inputs](a-waiver-outlives-an-edit-of-its-inputs.md)
- [`build` exited with 1 for splits that were not judged](build-calls-an-unjudged-split-a-violation.md)
- [After a reboot, a log with a blank sector was taken for one that a power cut had torn](damaged-log-accepted-after-reboot.md)
- [With `--no-split`, an early reply left after the ordinary one that followed it](no-split-turns-replies-round.md)
- [A power cut after `plan` left the alerts and the unit empty](plan-does-not-flush-its-ops-files.md)
- [The models of `split` and `upgrade` broke no connection](split-and-upgrade-break-no-connection.md)
- [`split` explained a second grant by a close that never happened](split-cannot-see-a-close.md)
- [`split` counted a step that a constraint dropped](split-counts-a-dropped-step.md)
- [`split` counted an operand that never decided](split-counts-an-operand-that-never-decided.md)
- [One assertion on a ghost switched the supplied client off](split-drops-its-own-client-in-silence.md)
- [`split` explained a lost write by a message from a process that never runs](split-explains-a-loss-by-a-model-only-sender.md)
- [`split` ignored replies that a client read without taking](split-ignores-replies-that-are-not-taken.md)
- [`split` was explained by a start that no node has](split-is-explained-by-a-start-that-is-not-deployed.md)
- [`split` judged only the default size of group](split-judges-only-the-default-replicas.md)
- [`split` missed a constant behind a global](split-misses-a-constant-behind-a-global.md)
- [`split` missed an alternative that was not written in an `if`](split-misses-an-alternative-outside-an-if.md)
- [`split` needed no empty choice behind a variable](split-needs-no-empty-choice-behind-a-variable.md)
- [`split` needed no guard to block](split-needs-no-guard-to-block.md)
- [The supplied client sent a request only where the design's clients had](split-never-sends-a-request-to-another-node.md)
- [`split` passed code that it never ran](split-passes-a-branch-that-it-never-ran.md)
- [`split` passed on batches of one](split-passes-on-batches-of-one.md)
- [`split` ran a recursion past its base case](split-runs-a-recursion-past-its-base-case.md)
- [`split` stopped at an initial value beyond the model's bound](split-stops-at-an-initial-value-beyond-the-models-bound.md)
- [The tutorial's safe split let a client miss its own write](tutorial-split-misses-own-write.md)
- [`outcome unknown` showed a write that a crash then lost](unknown-shows-an-unflushed-write.md)

### The compiler

- [`verify` fails a step in which an operand that cannot matter has no value](a-contained-error-fails-verify.md)
- [A migration gave no field to a record in a boxed value](a-boxed-record-gains-no-field.md)
- [`build` accepted uses of a channel that the runtime dropped](a-channel-drops-writes-that-it-cannot-carry.md)
- [A clock's initial value was left out](a-clocks-initial-value-is-left-out.md)
- [A `@durable` comment that belonged to no declaration was ignored](a-detached-durable-mark-is-ignored.md)
- [A record that was assigned to by a computed name gained no field](a-keyed-record-gains-no-field.md)
- [The gate passed a design whose checks all started blank](a-model-that-only-starts-blank-passes-the-gate.md)
- [A module named `Aux` could not be built](a-module-named-aux-cannot-be-built.md)
- [A range or a choice of sets that had a name was built, and stopped the node](a-named-range-is-built.md)
- [`build` accepted a node that answers a client of another node of its role](a-node-answers-another-nodes-client.md)
- [A reply of `NULL` on a typed port stopped the node](a-null-reply-stops-the-node.md)
- [`period = "0s"` meant one second](a-period-of-zero-is-a-second.md)
- [A plain process that kept a table in a global stopped at its first use](a-sole-nodes-table-stops-it.md)
- [A table's keys were taken for the ids of processes](a-tables-keys-are-taken-for-ids.md)
- [An invariant that was added to a running cluster's design was never checked](added-invariant-is-never-checked.md)
- [A `request` that left out a `Str` field was refused](an-omitted-str-field-is-refused.md)
- [A node went on where its design fails in a condition](an-unused-condition-is-not-evaluated.md)
- [Another build deleted a binary while its checks ran](binary-is-pruned-during-the-gate.md)
- [`FaultsSoFar` and `UnflushedSteps` were compiled as 0](faults-so-far-is-compiled-as-zero.md)
- [A `for` to the largest integer never ended](for-to-largest-integer-hangs.md)
- [A huge set of functions took the machine's memory](function-set-over-the-limit-hangs-a-node.md)
- [A key was computed without its guard, and stopped the node](guarded-field-is-read-unguarded.md)
- [A huge `UNION` hung a node](huge-union-hangs-a-node.md)
- [The length of a `Tail` that had no value was -1](length-of-a-missing-tail.md)
- [A table inside a container raced with its checkpoint](nested-table-races-with-checkpoint.md)
- [A node that read `Boot` started on a lost disk that no check had tried](reading-boot-needs-no-checked-wipe.md)
- [A rewriting added an overflow that the design does not have](rewrite-adds-overflow.md)
- [Processes with a `Nonce` variable each drew equal nonces in the model](separate-nonces-are-equal-in-the-model.md)
- [Splits were judged with a configuration that replaced compiled code](splits-are-judged-on-replaced-code.md)
- [`Tail` of a boxed string stopped the node](tail-of-a-boxed-string.md)
- [Two `Boot` variables of a node shared one real witness](two-boots-share-one-witness.md)
- [With two inputs that named one output, a client got the other's reply](two-inputs-share-one-output.md)
- [An argument that the design never evaluates stopped the node](unneeded-argument-stops-node.md)
- [A set that `with` named changed with a later assignment](with-set-follows-later-assignment.md)

### The runtime

- [An edit of the slots hid stored keys](an-edit-of-slots-hides-stored-keys.md)
- [`status` said `pass` after hosts had deleted their logs unchecked](status-passes-a-deleted-log.md)
- [An abandoned `--cert` overrules the certificate that all machines confirmed](a-lost-hosts-certificate-comes-back.md)
- [A returning machine undid a rotation that had exited with 0](a-returning-machine-undoes-a-rotation.md)
- [A port stayed taken after its listener was closed](a-child-keeps-a-closed-port.md)
- [A silent name server stopped a host's loop, and made `status` call all nodes unreachable](a-dead-name-server-stops-a-hosts-loop.md)
- [Messages for a process that was done blocked the others of its node](a-done-thread-blocks-its-senders.md)
- [One start with a fast clock stopped the checker, and everything passed](a-fast-clock-turns-fail-into-pass.md)
- [An embedded request changed its fields if a string in it contained "null"](a-key-that-contains-null-changes-an-embedded-request.md)
- [A kill while a host was being founded left its nodes blank](a-kill-spoils-the-founding.md)
- [By a link, the cluster's user could aim root's `backup` at another file](a-link-into-the-folder-lets-its-user-aim-root.md)
- [After a garbled flush, a host refused the log that its shadow had mended](a-mended-log-is-refused.md)
- [A failed lookup made hosts report every slot as failed](a-name-server-fault-reports-all-slots-failed.md)
- [A nil slice stopped an embedded node](a-nil-slice-stops-an-embedded-node.md)
- [A node that sat out a run made the next one fail](a-node-that-sits-out-a-run-fails-the-next.md)
- [A host that was paused kept the ended secret for its hints](a-paused-host-keeps-the-ended-secret.md)
- [A replaced host's log no longer said that it was replaced](a-replaced-host-was-not-told-so.md)
- [A rival cluster file kept a machine's hosts down](a-rival-cluster-file-keeps-hosts-down.md)
- [A second start on an empty disk forgot that it was lost](a-second-start-forgets-an-empty-disk.md)
- [A second `app.Start` in one process got past the host's lock, and released it](a-second-start-in-one-process-takes-the-lock.md)
- [A slow clock gave a well host a lost tail](a-slow-clock-gives-a-well-host-a-lost-tail.md)
- [A disk that garbled the page being written lost earlier, acknowledged writes](a-torn-page-takes-acknowledged-writes.md)
- [`rotate certificate` took a key that clients refuse](a-weak-key-is-taken-for-clients.md)
- [One error of a resource's `Write` dropped the writes of 997 other steps](a-write-error-drops-committed-writes.md)
- [An embedded node changed a Go string that was not UTF-8](an-embedded-string-is-changed.md)
- [A signal during `fallocate` or `statfs` stopped the host](an-interrupted-fallocate-stops-the-host.md)
- [Whoever overheard one order could give any](an-overheard-order-gives-any-order.md)
- [Hosts whose own name is 127.0.1.1 never linked over IPv6](debian-own-name-with-ipv6-peers-never-links.md)
- [An embedded call that had timed out still took an output's value](embedded-call-that-timed-out-takes-a-value.md)
- [All of an embedding program's calls shared one connection](embedded-calls-share-one-connection.md)
- [A channel gave one client's replies to another](extra-channel-reply-goes-to-another-client.md)
- [A failed step starved the other nodes of its host](failed-step-starves-other-nodes.md)
- [A closing connection waited 20 s for a client that had reset it](finish-waits-for-a-reset-stream.md)
- [Free space was counted in `Bsize`, where the unit is `Frsize`](free-space-is-counted-in-the-wrong-unit.md)
- [Requests of clients that had gone shut a port for good](gone-clients-shut-a-port-for-good.md)
- [A whole checkpoint beyond the log's end was set aside, and the shorter log accepted](good-checkpoint-discarded.md)
- [Hosts named the leader of a given-up era for good](hosts-point-to-a-given-up-leader.md)
- [A hung disk silenced a host at its own warning](hung-disk-silences-host-at-its-warning.md)
- [A kill in a long write of zeros made a node unsure](kill-with-zeros-boots-unknown.md)
- [A lookup through two tables gave a stale value](lookup-through-two-tables-stale.md)
- [Many hosts on one disk filled it with their last checkpoints](many-hosts-fill-disk-at-stop.md)
- [A lock was never freed once 65,536 other connections had closed](refused-closings-crowd-out-later-ones.md)
- [Requests of clients that had gone piled up without a bound](requests-of-gone-clients-pile-up.md)
- [One bit in a log's unused space made all of a host's nodes unsure](rot-in-unused-space-costs-all-nodes.md)
- [An early reply overtook its connection's held ones](split-ignores-the-order-of-replies.md)
- [Clients that read slowly but steadily were disconnected](steady-readers-cut-off.md)
- [Under `sudo`, `backup` and `restore` ran the user's binary as root](sudo-backup-runs-the-users-binary-as-root.md)
- [Under `sudo`, `build` wrote through a user's link](sudo-build-writes-through-a-users-link.md)
- [Two runs of `replace` at once left machines with different secrets](two-replaces-split-the-secret-for-good.md)

### The log and the disk

- [Peers whose disks were full forgot a host's first computer](peers-with-full-disks-forget-a-computer.md)
- [A host's first computer could count again](a-first-computer-counts-again.md)
- [Seals let an old disk count, in three ways](seals-let-an-old-disk-count.md)
- [With many groups on a host, the store filled its own disk, and could not start again](the-store-fills-its-own-disk-for-good.md)
- [A late log hid two holders of a lock](a-late-log-hides-an-overlap.md)
- [A backup that was written over the cluster's folder passed for the latest](a-backup-written-over-its-folder-passes.md)
- [A block over 1 GiB was flushed, and recovery would not read it](a-block-is-written-that-cannot-be-read.md)
- [A clock that had been fast kept a disk full](a-clock-that-was-fast-keeps-a-disk-full.md)
- [Converting data to a changed design passed the memory budget](a-conversion-passes-the-memory-budget.md)
- [`down` and `up` failed a right design that keeps nothing on disk](a-full-restart-fails-the-run.md)
- [A receipt from before a reversal gave a false gap](a-stale-receipt-gives-a-false-gap.md)
- [After a reboot, an old copy of a data folder was accepted](an-old-disk-after-a-reboot-repeats-tickets.md)
- [A node without `Boot` started on a lost disk if another role had one](another-roles-boot-excuses-a-lost-disk.md)
- [A change of design accepted an old disk that a plain start refuses](changed-design-skips-old-disk-refusal.md)
- [One failed read at a start was written into the log, over acknowledged writes](recovery-writes-a-read-error-into-the-log.md)
- [A stored integer was compiled as a small one](stored-integer-is-compiled-as-small.md)

### Clients and the proxy

- [A resize left the proxy, and another resize, with old addresses](a-resize-leaves-the-proxy-and-another-resize-behind.md)
- [A reply of mixed kinds reached Redis clients as an array](../plain-clients.md#an-independent-trial)
- [One client's error made the proxy double other clients' writes](a-writes-error-ends-the-proxys-session.md)
- [A rolling restart doubled increments of redis-py's asyncio client](restart-doubles-async-redis-py-writes.md) (through the proxy)
- [redis-py's asyncio client doubles writes if the gateway does not recognise it](an-unrecognised-asyncio-client-doubles-writes.md) (through the proxy)
- [Threads that share a redis-py client reorder its pipelines](threads-reorder-a-redis-py-pipeline.md) (through the proxy)
- [A pipeline that pauses while the lead moves is redirected two ways](a-pause-splits-a-pipeline.md) (through the proxy)
- [`redis-cli` got ports as text](replica-port-as-text.md)
- [A JSON client that closed its half behind 1,024 requests kept its lock](a-half-closed-client-keeps-its-lock.md)
- [A lull doubled later writes to groups whose lead never moved](a-lull-doubles-fast-writes-of-other-groups.md)
- [A lull made a pipeline of redis-py's asyncio client lose writes](a-lull-makes-asyncio-pipelines-lose-writes.md)
- [A connection that was not being read never closed](a-paused-connection-never-closes.md)
- [`defaultInitValue` in an `Any` was a string, and not `null`](an-any-reply-has-no-null.md)
- [Any client could stop an empty group](any-client-can-claim-a-group.md)
- [Any client with `-py` in its name could be taken for redis-py's asyncio client](any-py-client-is-taken-for-asyncio.md)
- [An ASKING for another connection's ASK let a write pass a redirected one](asking-passes-a-redirected-write.md)
- [ioredis counted a group twice after leaders moved](ioredis-counts-groups-twice.md)
- [Half of a surrogate pair made two JSON strings one key](json-lone-surrogates-merge-keys.md)
- [A client's string was read as the model value of that name](json-string-read-as-model-value.md)
- [A last JSON line without a newline was dropped in silence](last-json-line-dropped.md)
- [The error for an overlong line named the line before, which took effect](long-line-error-names-the-line-before.md)
- [Many writers at once were refused as overloaded](many-writers-refused-as-overloaded.md)
- [After a refused transaction, go-redis got another key's value](multi-shifts-go-redis-replies.md)
- [One new connection every half second held a follower's restart for 20 s](new-connections-hold-a-restart.md)
- [node-redis 4 could not count keys once a lead had left and returned](node-redis-4-never-counts-again.md)
- [A retried ONCE was told that it was not run, and then took effect](once-under-way-told-not-run.md)
- [An output gave its next value to a client that had gone](output-value-goes-to-gone-client.md)
- [A gone client with over 1,024 requests took an output's values without end](paused-gone-client-swallows-outputs.md)
- [One pipeline was redirected to two addresses, and go-redis ran its parts out of order](redirects-split-a-pipeline.md)
- [A restart closed a connection whose replies were still queued](restart-drops-queued-replies.md)
- [A node whose lead returned closed connections with replies unsent](returning-leader-drops-last-replies.md)
- [A sum gave one group's total](sum-gives-one-groups-total.md)
- [Requests that waited in the design shut its JSON port](waiting-requests-shut-a-json-port.md)

### Checking recordings

- [`verify` called a removed machine's letter unsent](a-removed-machines-letter-is-called-unsent.md)
- [An abridged schema made 0.4.0's checker fail a right recording](an-abridged-schema-fails-the-last-releases-checker.md)
- [`verify` passes a run whose invariant was false between two cuts](an-invariant-between-two-cuts-passes.md)
- [`status` said "pass" after `verify` had found a violation](status-passes-after-verify-failed.md)
- [A power cut of a keeper, just after a host's, failed a right run](a-torn-ending-part-fails-a-right-run.md)
- [After a partition, a checker kept a false gap, or dropped a true one](checkers-after-a-partition.md)
- [A brief stall hides a broken invariant](a-brief-stall-hides-a-broken-invariant.md)
- [A short copy meets later checkpoints, and a right run fails](a-short-copy-meets-later-checkpoints.md)
- [A disk that came back gave a false gap](a-disk-that-comes-back-gives-a-false-gap.md)
- [After a fast clock, `verify` did not wait for the checkers](a-fast-clock-makes-verify-pass-unchecked-events.md)
- [A fence's answer hid a broken invariant](a-fences-answer-hides-a-broken-invariant.md)
- [A handback ended the other keepers' streams](a-handback-ends-the-keepers-streams.md)
- [A checker that had not heard of a replacement failed a right run](a-keeper-that-misses-a-replacement-fails-verify.md)
- [A kill of all nodes erased the failure of a revival](a-kill-of-all-erases-a-revivals-failure.md)
- [A later restart erased the failure of a revival](a-later-restart-erases-a-revivals-failure.md)
- [A lost log of which a keeper had only heard was forgotten](a-log-that-was-only-heard-of-is-forgotten.md)
- [A lost read hid a broken invariant](a-lost-read-hides-a-broken-invariant.md)
- [`verify` passed a run whose macros it could not run](a-macro-that-cannot-be-run-passes.md)
- [`check` and `verify` could not follow a `with` that names an infinite set](a-named-infinite-set-is-never-verified.md)
- [A plain power cut gave a gap, since its copy "was behind"](a-power-cut-is-called-a-copy-behind.md)
- [A power cut left an idle store a gap](a-power-cut-leaves-an-idle-store-a-gap.md)
- [A power cut of a checker's machine could give a gap](a-power-cut-of-a-checkers-machine-gives-a-gap.md)
- [A procedure's variable lacked the processes that never call it](a-procedures-variable-lacks-the-processes-that-never-call-it.md)
- [`replace` of one machine at a time gave the verdict `gaps`](a-replaced-machine-leaves-a-gap.md)
- [`replace` of a running machine made every check fail](a-replaced-machine-that-runs-on-fails-verify.md)
- [A checker that had been passed over kept no copy when it returned](a-returned-checker-keeps-no-copy.md)
- [An invariant of a run took `Flushed(x)` for `x`, and `FaultsSoFar` for 0](a-runs-invariant-took-placeholders.md)
- [`acknowledge` turned a failure into a clean pass](acknowledge-turns-fail-into-pass.md)
- [`acknowledge` exited with 0, and the verdict stayed `fail`](an-acknowledgement-is-undone.md)
- [An evicted worker paused though it had room](an-evicted-worker-pauses-though-it-has-room.md)
- [An old disk of 262fd4c gave a false gap after an upgrade](an-old-disk-without-receipts-gives-a-false-gap.md)
- [A message that changed across a checker's restart was only a gap](changed-message-is-only-a-gap.md)
- [A host that stayed down switched its group's invariants off](dead-host-switches-invariants-off.md)
- [Saved progress vouched for invariants that it had never had](extra-invariant-passes-unjudged.md)
- [The host layout got 2 cuts in place of 200](few-cuts-in-host-layout.md)
- [A function with a literal body was called a temporal formula](flat-function-is-called-temporal.md)
- [Having checked more turned a lost tail into a gap](follow-says-gaps-for-one-lost-disk.md)
- [An assignment that changed nothing made `verify` fail a right run](idle-assignment-fails-verify.md)
- [Ctrl-C made a follower pass events that it had not read](interrupted-follow-passes-unread-events.md)
- [A broken invariant was laid on whichever node moved last](invariant-failure-names-innocent-node.md)
- [A checker that lagged gave its whole backlog one cut](lagging-checker-skips-cuts.md)
- [`instep log` showed other events in place of deleted ones](log-shows-other-events-for-deleted-ones.md)
- [Ten seconds of acknowledged writes passed as a lost tail](long-loss-passes-as-lost-tail.md)
- [The new `verify` failed right recordings of plain designs](old-plain-recordings-fail-verify.md)
- [A checker that restarted gave up a design's own macros](own-macro-gap-after-clean-restart.md)
- [A long pause under load left a gap](paused-node-leaves-a-gap.md)
- [Two clean reboots excused every broken invariant for good](reboots-excuse-broken-invariant.md)
- [Replacing a running machine could leave a gap](replacing-a-running-machine-leaves-a-gap.md)
- [A replay went back to old forks, and failed a right run](replay-goes-back-to-old-forks.md)
- [With two invariants, the verdict named a later event than the first bad one](second-invariant-hides-the-first-bad-event.md)
- [`status` showed the checker decades behind](status-shows-the-checker-decades-behind.md)
- [The checker never got past a spell of full memory](the-checker-never-gets-past-a-full-memory.md)
- [The checker stayed off after a full memory had passed](the-checker-stays-off-after-a-full-memory.md)
- [A second reboot made a nonce look reused](two-reboots-make-a-nonce-look-reused.md)
- [An upgrade hid every broken invariant before it](upgrade-hides-broken-invariant.md)
- [`verify` failed a host that started during the check](verify-fails-a-booting-host.md)
- [`verify` failed a dead host's folder that was being deleted](verify-fails-a-folder-being-deleted.md)
- [`verify` called a true invariant false for `colour\[HostOf\[self\]\]`](verify-fails-right-run.md)
- [`verify` passed without the log of a host that answered it and then stopped](verify-passes-a-host-that-answered-and-stopped.md)
- [`verify` passed a run that its checker had failed](verify-passes-after-checker-failed.md)
- [`verify` passed without the log of a host that was running](verify-passes-without-a-running-host.md)
- [`verify` stopped with an error while a copy was being deleted](verify-trips-on-a-deleted-copy.md)
- [A checker that began again from a saved state left a false gap](false-gap-after-a-saved-state.md)

### Operating

- [`status` gave no advice beside a host's first computer](status-gives-no-advice-beside-a-first-computer.md)
- [Repair counted a node that had no data](repair-counts-a-node-that-has-no-data.md)
- [A repair strands the last copy of a group's data](repair-strands-a-last-copy.md)
- [`set` passed while a returning machine could use its old settings](a-returning-machine-uses-its-old-settings.md)
- [An old disk brought its earlier settings back for good](an-old-disk-keeps-its-old-settings.md)
- [A host that had run on another computer came back sure of its old disk](a-witness-misses-another-computer.md)
- [A repeated `trust` shuts out a node that heard of the first run](a-repeated-trust-shuts-out-a-node.md)
- [On an earlier release's store, `trust` can still lose a named node's writes](trust-loses-writes-on-an-earlier-store.md)
- [`--found` on a wiped machine lost a confirmed key](a-wiped-machine-is-founded-again.md)
- [The original of a moved folder still starts](a-moved-folders-original-still-starts.md)
- [A trial of a copy locks out its original](a-trial-of-a-copy-locks-out-the-original.md)
- [A folder and its retired original are both refused if they change places](swapped-folders-are-both-refused.md)
- [A copy of a folder with one lost disk locks both folders](a-copy-with-one-lost-disk-locks-both-folders.md)
- [A copied cluster file leaves one machine without a rotation](a-copied-file-strands-a-rotation.md)
- [An earlier cluster file brings an ended password back](an-earlier-cluster-file-revives-a-password.md)
- [`replace` said "fenced" of a dead replacement's own address](a-dead-replacements-address-is-said-to-be-fenced.md)
- [From a copy of the folder, the tools called every running host down](a-backup-from-a-copied-folder-finds-no-hosts.md)
- [A change of design converted a retired folder](a-change-of-design-ignores-retirement.md)
- [A full outbox also stopped a node from receiving](a-full-outbox-stops-receiving.md)
- [A full outbox made a step try every choice](a-full-outbox-tries-every-choice.md)
- [The longest password got HTTP 431 at `/metrics`](a-long-password-cannot-open-the-metrics.md)
- [A machine that was lost during a `replace` left a gap](a-loss-during-replace-leaves-a-gap.md)
- [Rotations that only a lost machine took brought an ended password back](a-lost-hosts-rotations-bring-a-password-back.md)
- [Losing the next authority's key blocked rotation for good](a-lost-new-key-ends-all-rotation.md)
- [A cluster file from the middle of a `replace` brought the old secret back](a-mid-replace-file-revives-the-old-secret.md)
- [A replacement had no `ca.pem`](a-new-machine-has-no-ca-pem.md)
- [A password that was not UTF-8 was changed in silence](a-password-that-is-not-utf8-is-changed.md)
- [A machine's restart revived a node that keeps nothing on disk](a-reboot-revives-a-forgetful-node.md)
- [A refused copy of a folder locked out its original](a-refused-copy-locks-out-its-original.md)
- [`--dir ../D` named another cluster, from a folder that was entered by a link](a-relative-dir-below-a-link-names-another-cluster.md)
- [The change away from 262fd4c accepted an old disk](a-released-binary-settles-an-old-disk.md)
- [Hosts whose folder was renamed wrote into the cluster that took its name](a-renamed-folder-loses-writes.md)
- [After Ctrl-C, a second `restart` took two hosts of a group down together](a-repeated-restart-stops-two-nodes-of-a-group.md)
- [Two tries of a rotation left two passwords](a-repeated-rotation-leaves-two-passwords.md)
- [A repeated `trust` lost the writes of a node that had been sure](a-repeated-trust-drops-a-sure-nodes-writes.md)
- [A replaced machine's disk kept its power](a-replaced-disk-keeps-the-secret.md)
- [A replaced machine went on getting the other hosts' logs](a-replaced-machine-keeps-getting-logs.md)
- [After a `replace` of all machines, no address could be corrected](a-replacement-of-all-machines-cannot-be-corrected.md)
- [A second copy of a folder started after the first had run](a-second-copy-overwrites-the-retirement.md)
- [`down` said that a stopped cluster still ran, if another cluster had its ports](a-stopped-released-cluster-is-said-to-run.md)
- [A stray `cluster.toml` in a parent folder took root's files](a-stray-cluster-file-takes-roots-files.md)
- [A symbolic link hid the original of a moved folder](a-symlink-hides-the-original.md)
- [A later `trust` gave the group to a node that had been left out](a-third-trust-revives-a-given-up-era.md)
- [After an abandoned restore, `status` and the alerts said that all was well](abandoned-restore-looks-well.md)
- [`plan` and `status` gave advice about the wrong folder](advice-names-the-wrong-folder.md)
- [An earlier release's `trust` cannot open a group of today's store that has a sure node](an-earlier-trust-cannot-open-todays-store.md)
- [A copy from before the first boot founded the cluster again](an-early-copy-founds-the-cluster-again.md)
- [`app.Start` revived a node that keeps nothing on disk](an-embedded-forgetful-node-is-revived.md)
- [An interrupted `replace` left a node that never led](an-interrupted-replace-leaves-a-node-draining.md)
- [An interrupted `trust` jammed its group, or shut nodes out](an-interrupted-trust-jams-the-group.md)
- [An old copy of a folder retired its newer original](an-old-backup-retires-the-live-folder.md)
- [The gate missed a replaced operator behind another variable's initial value](an-override-behind-an-initial-value-is-missed.md)
- [With `--unchecked`, a migration that read another node's part lost that data](an-unchecked-migration-reads-another-nodes-part.md)
- [A retired folder was refused after its data was brought back](bringing-the-data-back-does-not-help.md)
- [A busy port for peers cost a host its founding](busy-peer-port-spends-the-founding.md)
- [A check in a subfolder was not kept, so no upgrade from its design could be reversed](check-in-a-subfolder-blocks-the-reversal.md)
- [With the lock files deleted, `down` stopped nothing and `up` rewrote live logs](cleaned-lock-files-wreck-live-logs.md)
- [`down` in a copy of the folder exited with 0 while the cluster ran](down-in-a-copy-stops-nothing.md)
- [A corrected migration never ran on an embedded node's data](embedded-reversal-then-fixed-migration.md)
- [A node that an upgrade had made durable stayed down after its machine restarted](forgetful-mark-outlives-an-upgrade.md)
- [A full stop that missed one machine could be neither resumed nor reversed](full-stop-cannot-be-resumed.md)
- [A full store with several groups on a host could not replace a disk](full-store-cannot-replace-a-disk.md)
- [The authority's key could be kept inside the cluster's folder](home-as-folder-holds-the-authoritys-key.md)
- [Interrupted rotations brought an ended password back](interrupted-rotations-bring-a-password-back.md)
- [A new disk's `lost+found` blocked the founding](lost-and-found-blocks-the-founding.md)
- [A change that moved a process, or a part of a global, to another node left its data behind](moved-part-of-a-global-is-lost.md)
- [Names that are not UTF-8, marked PEM files, and very long passwords](odd-names-and-credentials.md)
- [Request ids filled the memory of an empty store for good](once-ids-fill-memory-for-good.md)
- [A cluster file with CRLF lost the authority's key](other-line-ends-lose-the-authoritys-key.md)
- [`plan` deleted a folder of the user's, and replaced two files](plan-deletes-the-users-files.md)
- [`up` refused a port that the command line did not have](refusal-hides-instep-port.md)
- [Hosts stayed down after another had refused a full stop](refused-full-stop-leaves-hosts-waiting.md)
- [A migration without `back` that the first host refused blocked every upgrade](refused-migration-blocks-all-upgrades.md)
- [`replace` with a machine's own address changed nothing, and said "fenced"](replace-at-the-same-address-claims-a-fence.md)
- [A machine that was lost during a full stop could not be replaced](replace-cannot-confirm-in-a-full-stop.md)
- [`replace` told the operator to copy a design that the cluster had left](replace-hands-out-an-old-design.md)
- [`replace` moved a machine out of the operator's certificate](replace-ignores-the-operators-certificate.md)
- [`replace` and the commands after it said the wrong thing](replace-misreports.md)
- [`replace`, run on the old machine, saved the new secret there](replace-on-the-old-machine-gives-it-the-new-secret.md)
- [`replace` said "fenced", and a seat still counted in two places](replace-splits-a-group.md)
- [`restart` from a stale copy of the folder revived forgetful nodes](restart-from-a-stale-folder-revives-nodes.md)
- [`instep restart` revived nodes that keep nothing on disk](restart-revives-forgetful-nodes.md)
- [`instep restart` stopped an embedded node for good](restart-stops-embedded-nodes.md)
- [A full stop that was resumed and then refused left a host waiting for good](resumed-full-stop-refused-on-mixed-cluster.md)
- [A snapshot never ended under writes that changed nothing](snapshot-never-ends.md)
- [A snapshot took a follower past its memory budget](snapshot-passes-memory-budget.md)
- [Under `sudo`, a user who reached the folder by a second group was locked out](sudo-locks-out-a-user-with-a-second-group.md)
- [Under `sudo`, a relative `--dir` failed from a private folder](sudo-refuses-a-relative-dir.md)
- [The tool stayed root in a folder that appeared after it had begun](sudo-stays-root-if-the-folder-appears-late.md)
- [The store's checks passed a design that lost what a trusted node held](trust-check-passes-a-losing-design.md)
- [A clock that went back let an earlier `trust` overrule a later one](trust-is-ordered-by-a-clock.md)
- [`trust` lost writes that named nodes held](trust-loses-a-named-nodes-writes.md)
- [Trusting nodes one at a time jammed their group](trust-one-at-a-time-jams-the-group.md)
- [A node that missed `trust` acknowledged writes that it never stored](trust-returning-node-acks-what-it-lacks.md)
- [A node that missed `trust` won an election with the history that was given up](trust-returning-node-takes-the-lead.md)
- [Two upgrades that had begun from different folders blocked all later ones](two-begun-upgrades-jam-for-good.md)
- [Two draining nodes passed the lead to each other](two-draining-nodes-pass-the-lead-to-each-other.md)
- [Two replacements that missed each other both exited with 0](two-replacements-split-the-roster.md)
- [Two restarts at once stopped two nodes of a group](two-restarts-stop-two-nodes.md)
- [Two runs of `trust` that know nothing of each other can begin the same era](two-unconnected-trusts-can-draw-one-era.md)
- [`up` just after the folder was moved exited with 0, and the cluster then went down](up-after-a-move-says-that-it-serves.md)
- [`up` did not say why a disk from before an upgrade was refused](up-hides-the-advice-to-revive.md)
- [`up` and `upgrade` took an invariant that stopped the checker](up-takes-an-invariant-that-stops-the-checker.md)
- [A slow `up` brought an ended password back](up-undoes-a-password-rotation.md)
- [`upgrade` on a copy of the folder still killed live hosts of an earlier release](upgrade-from-a-copy-kills-released-hosts.md)
- [`upgrade` on a copy of a cluster's folder killed the live hosts](upgrade-from-a-copy-loses-writes.md)
- [A rolling upgrade revived nodes that keep nothing on disk](upgrade-revives-forgetful-nodes.md)

### Upgrades and migrations

- [A restore during the upgrade from 0.4.0 made replicas differ](a-restore-during-an-upgrade-splits-replicas.md)
- [Code that computes with a level's value is no edit](the-value-of-a-level-is-no-edit.md)
- [A command's changed `request` is no edit](a-changed-request-is-no-edit.md)
- [A reversal stalled a group that had numbered writes](a-reversal-stalls-a-group.md)
- [One dead machine stopped `restart`, and the memory of `upgrade` grew with the machines](../large-clusters-commands.md)
- [`strict_writes` made the cluster file unreadable for 0.4.0](a-new-setting-strands-an-old-program.md)
- [An upgrade made checkers warn of an unknown setting](an-old-worker-reads-the-new-design.md)
- [`upgrade` passes an edit whose small effects break nothing](a-seen-difference-hides-a-larger-one.md)
- [A full stop skipped the comparison of a level's commands](a-full-stop-skips-the-commands-of-a-level.md)
- [A letter that its reader's host had forged passed](a-letter-forged-by-its-reader-passes.md)
- [The checked upgrade from an earlier release's store was refused](older-release-refused-as-unsafe.md)
- [`upgrade` refused an edit of one counter if a step listed them all](a-list-of-counters-is-refused.md)
- [`upgrade` gives the nodes' copy of a constant the model's value](a-nodes-copy-of-a-constant-keeps-the-models-value.md)
- [Operators in nested functions stall `upgrade`](operators-in-nested-functions-stall-upgrade.md)
- [A checked upgrade stopped a node with a message of the other version](another-versions-message-stops-a-node.md)
- [A comment in a deployed design stopped `verify` and a checked `upgrade`](a-comment-locks-out-a-released-cluster.md)
- [An edited condition that was seen in one item of a collection counted for the others](a-condition-is-seen-in-one-item-for-all.md)
- [An edited condition that was seen in one key counted for the others](a-condition-is-seen-in-one-key-for-all.md)
- [A partition during a rolling upgrade failed a right run](a-cut-during-an-upgrade-fails-a-right-run.md)
- [A host on a disk from before an upgrade never started](a-disk-from-before-an-upgrade-never-starts.md)
- [A host on a disk from two upgrades ago never started](a-disk-from-two-upgrades-ago-never-starts.md)
- [A first upgrade from an earlier release that a host refused could be neither finished nor undone](a-first-upgrade-that-a-host-refuses-jams.md)
- [A guard's waiver outlasted an edit of its operator](a-guards-waiver-outlasts-an-edit-of-its-operator.md)
- [`upgrade` refused a key that gains its migration's field](a-migrated-key-is-refused.md)
- [The id of a process of the model blocked a plain design's upgrade](a-model-only-id-blocks-a-plain-upgrade.md)
- [An upgrade let a node read a field that only another node had stored](a-part-that-is-nobodys-is-read-stale.md)
- [The first rolling upgrade from the last release failed a right run](a-plain-upgrade-fails-a-right-run.md)
- [`upgrade` called the change from 262fd4c's store unsafe, by a property that had another constant than the nodes](a-property-keeps-the-models-constant.md)
- [A quote in a reply hid a changed fee, and the replicas ended with different balances](a-quote-hides-a-changed-fee.md)
- [`upgrade` did not follow a rate that an edited condition sets to 0](a-rate-that-is-set-to-zero-is-not-followed.md)
- [A migration's rule that used recursion did not compile](a-recursive-migration-does-not-compile.md)
- [A migration made by an earlier release could not be reversed if it came with a new variable](a-released-migration-cannot-be-reversed.md)
- [A reversal that was run again ended on the later design](a-repeated-reversal-goes-forward.md)
- [An upgrade could not mend a group that a committed entry had stopped](a-rolling-upgrade-cannot-mend-a-stopped-group.md)
- [After an upgrade, a sender took a message that it had sent to another node](a-sender-takes-its-own-old-message.md)
- [A test's kill raced with the last order of an upgrade](a-test-raced-with-the-last-order-of-an-upgrade.md)
- [`upgrade` did not follow an edit into later steps](an-edit-is-not-followed-into-later-steps.md)
- [A design with an embedded node could not undo a migration](an-embedded-migration-has-no-way-back.md)
- [An edit that was seen in one item of a tuple counted for the others](an-item-of-a-tuple-hides-a-changed-fee.md)
- [After an upgrade, senders sent a set's old messages again](an-upgrade-sends-old-messages-again.md)
- [Breaks crowded a violation out of `upgrade`'s search](breaks-crowd-a-violation-out-of-an-upgrades-search.md)
- [A checked reversal lost money](checked-reversal-loses-money.md)
- [The couriers' own limits kept a plain design's upgrade from being judged](couriers-limits-block-a-plain-upgrade.md)
- [Deleting a finished migration undid it](deleted-migration-runs-its-back.md)
- [A program ran a migration that `upgrade` had refused](early-embedded-program-migrates-unchecked.md)
- [`upgrade` overlooked edits in an initial value, a jump, an assertion and a waived operator](edits-that-upgrade-overlooked.md)
- [Upgraded hosts missed a leader on a host of an earlier release](hints-miss-an-older-hosts-leader.md)
- [`InMixedModel` stayed `FALSE` in a module that is taken by `INSTANCE`](in-mixed-model-is-false-in-an-instance.md)
- [`InMixedModel` spared a whole invariant during an upgrade](in-mixed-model-spares-a-whole-invariant.md)
- [The checked upgrade from 0.4.0 was refused](the-checked-upgrade-from-0-4-0-is-refused.md)
- [A history in another form let an unsafe upgrade pass](a-history-excuses-a-violation.md)
- [A model's small number was kept from old nodes](a-stand-in-was-kept-from-old-nodes.md)
- [One property hid the others in the check of an upgrade](one-property-hid-the-others-in-an-upgrade.md)
- [After an interrupted reversal, the way forward was not checked](interrupted-reversal-skips-the-check.md)
- [An upgrade that could not be reversed did not say so](irreversible-upgrade-says-nothing.md)
- [An upgrade from 262fd4c that dropped an added command left it on](level-32-passes-for-an-old-clusters-command.md)
- [On one machine, `upgrade --reverse --stop` let both versions serve at once](local-reverse-stop-runs-both-versions.md)
- [A migration dropped a field from another record](migration-drops-a-field-of-another-record.md)
- [A migration that read another node's part passed its check, and lost that data](migration-reads-another-nodes-part.md)
- [Nested functions stalled `upgrade`](nested-functions-stall-upgrade.md)
- [After a reversed upgrade, a retried ONCE denied a write that had run](once-retry-denies-a-write-after-reversal.md)
- [An edit that was seen in one assignment counted for the variable's others](one-assignment-is-seen-for-another.md)
- [`upgrade` saw one key, one new item or a step of neither version for another](one-leaf-is-seen-for-another.md)
- [The release's archive lacked `ops/`](release-lacks-ops.md)
- [`upgrade` refused harmless respellings, and its waiver covered harmful edits too](respellings-refused.md)
- [`restart` exited with 0, and ignored an edited setting](restart-ignores-an-edited-setting.md)
- [A reversal merged two keys of a table](reversal-merges-keys.md)
- [After a full stop, `--reverse` went back two designs](reverse-goes-to-the-wrong-design.md)
- [Two right migrations lost data when one upgrade ran both](skipped-version-migrates-otherwise.md)
- [An upgrade that skipped versions left out a migration's rule](skipped-version-skips-a-rule.md)
- [A stored set was compiled as always empty](stored-set-is-compiled-as-empty.md)
- [The changelog gave no working way to upgrade `register` and `replicated`](the-fixed-register-and-replicated-cannot-be-upgraded-to.md)
- [The prover took different code for the same, and the replicas ended with different balances](the-prover-confuses-names.md)
- [The checked upgrade from each released store exited with 3 again](the-stores-waivers-go-stale.md)
- [A lone node's migration hid a limit from `upgrade`](a-lone-nodes-migration-hides-a-limit.md)
- [An upgrade that added a port took the cluster down](upgrade-adds-a-port.md)
- [`upgrade` approved a changed rate, and the replicas ended with different balances](upgrade-approves-hidden-rate.md)
- [`upgrade` with a newer instep left the old runtime running](upgrade-does-not-roll-out-a-new-runtime.md)
- [`upgrade` rolled nothing out when only the declared commands changed](upgrade-ignores-changed-commands.md)
- [`upgrade` called a new command unsafe because of how its op was spelled](upgrade-refuses-a-command-named-like-a-literal.md)
- [An upgrade gave each process another one's data](upgrade-swaps-nodes-data.md)
- [An upgrade gave one port's address to another](upgrade-swaps-ports.md)
- [An upgrade switched a design's own macros off](upgrade-switches-macros-off.md)
- [`upgrade` waited for a constant to differ](upgrade-waits-for-a-constant-to-differ.md)
- [After a slow upload, `upgrade` gave up before it had restarted a host](upgrade-times-out-after-a-slow-upload.md)

### Backups

- [A backup took a host past its memory budget](a-backup-passes-the-memory-budget.md)
- [An imported expiry stopped the nodes, or outlived its missing key](imported-expiries-were-not-checked.md)
- [The store began a backup for a connection that had closed](a-backup-begins-for-a-closed-connection.md)
- [A backup did not finish while leaders kept changing](a-backup-does-not-outlive-a-leader.md)
- [A command that wrote a derived key tore backups](a-derived-key-tears-a-backup.md)
- [After a restore, an earlier ticket was called unissued](an-old-ticket-is-called-unissued.md)
- [`backup` exited with 2 after it had replaced the file](backup-exits-2-after-replacing.md)
- [`backup` read a group of another cluster](backup-reads-another-cluster.md)
- [A backup in euros was restored as cents](backup-records-no-migrations.md)
- [A backup that could not be restored replaced a good one](backup-that-cannot-be-restored.md)
- [`backup` failed at a machine that had missed a rotation](backup-uses-an-unconfirmed-password.md)
- [A `ONCE` that had run was told `OOM` during a restore](once-gets-oom-in-a-restore.md)
- [Of two restores at once, the winner panicked and left groups closed](restore-panics-beside-another-restore.md)
- [Two restores at once jammed a cluster](two-restores-jam-a-cluster.md)
- [A finished restore was called other data](a-finished-restore-is-called-other-data.md)

### The store and the bundled designs

- [After a reversal, a transfer gets another's reply](a-reversal-swaps-the-replies-of-transfers.md)
- [After `trust`, a forgotten settle counts for another transfer](a-forgotten-settle-counts-for-another-transfer.md)
- [Copies of the schema leave a tiny disk no room for data](schemas-leave-a-tiny-disk-no-room.md)
- [`build` passed a store whose snapshots left a variable out](snapshots-leave-a-variable-out.md)
- [`verify` fails a simulated run of the store at a leader's early state](a-simulated-run-fails-at-a-stale-leader.md)
- [`ONCE` takes `SESSION.OPEN`, but does not remember its id](once-does-not-cover-a-sessions-opening.md)

### Simulation, load and benchmarks

- [A short run of `judge` was inconclusive by chance](judge-was-inconclusive-by-chance.md)
- [`Put` evaluated its value again after the write](put-evaluates-its-value-after-the-write.md)
- [A bag of equal messages ignored its capacity](a-bag-ignores-its-capacity.md)
- [A misspelt `@durable` was ignored in silence](a-misspelt-mark-is-ignored.md)
- [A node's part of a global was judged only at cuts](a-nodes-part-of-a-global-is-judged-only-at-cuts.md)
- [A string field that held `NULL` was answered as the text "NULL"](a-null-string-is-answered-as-text.md)
- [A respelling that fails where the old code did not was shown to agree](a-respelling-can-stop-a-node.md)
- [`simulate`, `chaos` and `judge` passed a wrong second reply](a-second-reply-is-never-judged.md)
- [`TestFollowGoesOnAfterADiskIsReplaced` failed on a busy machine](a-test-copied-a-checkpoint-before-its-log.md)
- [The `verify` command that `chaos` printed lacked `--dir`](chaos-prints-a-command-that-does-not-run.md)
- [`judge` gave no pass to a restored cluster](judge-draws-no-ticket-after-a-restore.md)
- [The judge of a history could run for hours on a large reply](judge-is-stuck-on-a-large-reply.md)
- [`judge` passed a cluster whose only node had died](judge-passes-a-cluster-that-stays-dead.md)
- [`load` could not follow a redirect on IPv6](load-cannot-follow-moved-on-ipv6.md)
- [`load --merge` passed with machines missing or repeated](merge-passes-missing-machines.md)
- [No test of real processes could see a missing flush](no-real-test-saw-a-missing-flush.md)
- [What one step sent to one box arrived in pieces](sends-of-one-step-arrive-apart.md)
- [`simulate` blamed an innocent reply for a machine's overflow](simulate-misreports-an-overflow.md)
- [`simulate` left out an invariant in silence](simulate-drops-invariant.md)
- [`simulate` failed a right design for `ENABLED Next`](simulate-fails-a-right-enabled.md)
- [`simulate` failed an invariant about a process that is only in the model](simulate-judges-an-invariant-about-a-model-only-process.md)
- [`simulate` passed a design that never answered one name](simulate-passes-a-dropped-word.md)
- [`simulate` passed over a property without naming it](simulate-passes-over-a-property.md)
- [`simulate` passed a run that broke a check's invariant](simulate-skips-invariants-of-an-mc-module.md)
- [Under `sudo`, only `--dir` could be relative](sudo-refuses-other-relative-paths.md)
- [Under `sudo`, the user's binary ran as root](sudo-runs-the-users-binary-as-root.md)
- [Tests took a metric's help for its value](tests-took-a-metrics-help-for-its-value.md)
- [Under `sudo`, the user's binary could open root's terminal](the-users-binary-could-open-roots-terminal.md)
- [`load` on two machines passed a store that lost every write](two-load-machines-pass-lost-writes.md)
- [`chaos` called a slow request dropped](a-slow-request-is-called-dropped.md)
- [`chaos` passed without a fault](chaos-passes-without-a-fault.md)
- [Two tests failed now and then, by what they assumed](two-tests-assumed-their-timing.md)
