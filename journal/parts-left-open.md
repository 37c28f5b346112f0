# Parts of fixed bugs that are left

A model read the entries of fixed bugs for what they leave open, and listed these, worst first. It ran none of them, and most have no test or line among the known issues.

- False pass: [the-stores-waivers-go-stale](bug-the-stores-waivers-go-stale.md), [older-release-refused-as-unsafe](bug-older-release-refused-as-unsafe.md). The store waives all its edits since each release; the searches are not in CI, and `-check-releases` "has not been run yet".
- Outage: [a-changed-command-stops-a-group-for-good](bug-a-changed-command-stops-a-group-for-good.md). A step that fails only on an untried value stops every replica until an --unchecked upgrade.
- Outage: [another-versions-message-stops-a-node](bug-another-versions-message-stops-a-node.md). A version that an earlier release built has no limits in its schema. The changelog gives the step.
- Outage: [large-letter-blocks-a-durable-mailbox](bug-large-letter-blocks-a-durable-mailbox.md). A letter that an earlier version stored still stops its courier.
