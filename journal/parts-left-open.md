# Parts of fixed bugs that are left

A model read the entries of fixed bugs for what they leave open, and listed these, worst first. It ran none of them, and most have no test or line among the known issues.

- False pass: [a-connection-breaks-without-a-restart](bug-a-connection-breaks-without-a-restart.md). The models of `split` and `upgrade` have no breaks.
- Doubled writes, not default: [any-py-client-is-taken-for-asyncio](bug-any-py-client-is-taken-for-asyncio.md), [restart-doubles-async-redis-py-writes](bug-restart-doubles-async-redis-py-writes.md). asyncio redis-py 7.2+ with another lib_name, or stalling 20 ms in its greeting, gets MOVED and doubles. lib_name is now in store.md; the stall is only in the journal.
- Order, no server fix: [redirects-split-a-pipeline](bug-redirects-split-a-pipeline.md). A client that pauses between two commands as the lead moves has its pipeline resent side by side. store.md now gives the consequence.
- False pass: [the-stores-waivers-go-stale](bug-the-stores-waivers-go-stale.md), [older-release-refused-as-unsafe](bug-older-release-refused-as-unsafe.md). The store waives all its edits since each release; the searches are not in CI, and `-check-releases` "has not been run yet".
- Loss, 1 in 9,999 with --accept-loss: [trust-is-ordered-by-a-clock](bug-trust-is-ordered-by-a-clock.md). Two unconnected runs can draw one tag.
- False "fenced": [a-dead-replacements-address-is-said-to-be-fenced](bug-a-dead-replacements-address-is-said-to-be-fenced.md). If all peers die within a second of meeting the replacement, or an earlier release met it.
- Outage: [a-changed-command-stops-a-group-for-good](bug-a-changed-command-stops-a-group-for-good.md). A step that fails only on an untried value stops every replica until an --unchecked upgrade.
- Outage: [another-versions-message-stops-a-node](bug-another-versions-message-stops-a-node.md). A version that an earlier release built has no limits in its schema. The changelog gives the step.
- Outage: [upgrade-from-a-copy-kills-released-hosts](bug-upgrade-from-a-copy-kills-released-hosts.md). A released host in another network namespace, or not yet listening, is not seen.
- Outage: [a-hollow-node-blocks-an-election](bug-a-hollow-node-blocks-an-election.md). If every node left is hollow, none can run; empty a disk.
- Outage: [large-letter-blocks-a-durable-mailbox](bug-large-letter-blocks-a-durable-mailbox.md). A letter that an earlier version stored still stops its courier.
- Outage: [backup-uses-an-unconfirmed-password](bug-backup-uses-an-unconfirmed-password.md). `call`, the load tools and the relay give only the new password at a machine that missed a rotation (which exited with 3).
- Outage on toy disks: [the-store-fills-its-own-disk-for-good](bug-the-store-fills-its-own-disk-for-good.md). The budget omits 32 KB of schema for each node's first checkpoint; 7 of 24 seeds fail at 384 KiB.
- False alarm: [verify-fails-a-folder-being-deleted](bug-verify-fails-a-folder-being-deleted.md) (a deletion that stalls 100 ms); [a-send-reopens-a-broken-connection](bug-a-send-reopens-a-broken-connection.md) (after a restart); [a-later-restart-erases-a-revivals-failure](bug-a-later-restart-erases-a-revivals-failure.md) and [own-macro-gap-after-clean-restart](bug-own-macro-gap-after-clean-restart.md) (a gap after a checker's restart); [old-plain-recordings-fail-verify](bug-old-plain-recordings-fail-verify.md).
- Needless refusal: [a-stale-receipt-gives-a-false-gap](bug-a-stale-receipt-gives-a-false-gap.md) (one start needs --revive); [a-stopped-released-cluster-is-said-to-run](bug-a-stopped-released-cluster-is-said-to-run.md); [a-list-of-counters-is-refused](bug-a-list-of-counters-is-refused.md); [a-backup-from-a-copied-folder-finds-no-hosts](bug-a-backup-from-a-copied-folder-finds-no-hosts.md) (another user's copy).
- Delay: [new-connections-hold-a-restart](bug-new-connections-hold-a-restart.md) (20 s); [steady-readers-cut-off](bug-steady-readers-cut-off.md).
