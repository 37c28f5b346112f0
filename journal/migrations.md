# Migrations, and one identity across versions

**The problem.** A stored record could not gain a field: the Multi-Paxos whose request gained `expires` was refused with
"variable log cannot be converted". One more label renumbered the literals, so hosts refused each other. After a change, `verify`
began at a checkpoint and reported a gap, so the conversion was the one step that nothing checked.

## Identity

| Option | Why not |
| --- | --- |
| Keep numbers stable, in a lock file beside the design | The same sources would no longer give the same binary, and two branches would give one number to two literals. |
| Number literals by a hash of their text | Every message and log entry grows, for ever, to serve a few minutes of upgrade. |
| Send the schema in each handshake | It outgrows the 4 KiB that a stranger may send, and any two versions could then join, checked or not. |

None was built. The receiver converts by name, and only on a connection to another version. It finds the sender's schema in a file that
`upgrade` leaves for as long as the pair is allowed. Between hosts of one version that costs one test of a pointer for each message.

## The language

My first plan was only rules: `forward.log = "..."`. The Paxos case shows that to be wrong for the commonest change. The field is
in the log, in three kinds of message and in the requests, at different depths, and each needs a rule for each direction. `fields.expires = "0"` does
all of them, because the types say where the records are. Rules remain for what types cannot say, such as a unit.

Rules take boxed values. Typing them needs the old design's types, and the data may be of any earlier version. The price is memory: several times
that of the variables which a rule reads. Other variables are streamed as before.

A migration has a name and no number. Data that has a name which the design lacks is on its way back. The older binary cannot know how to undo it,
so it asks the newer one, which the folder keeps, through a pipe. The alternative was for the newer binary to rewrite the checkpoints first. That
writes before the commit, which [the stop-the-world change](changing-designs.md) is built to avoid.

**What it costs.** Deleting old migrations from `instep.toml` looks like going back. Deleting only some is refused, since the lists then disagree.

## Checking the step

`verify` keeps a model for each version, and a node changes models at its boot. The boot event already had a digest of the durable variables,
so the check needed no new event: the evaluator migrates the replayed state, and the digests must agree. The rules come from the sources, not
from the schema. With `10 *` put for `100 *` in a kept source, the run fails at that boot.

A message that crosses versions has other bytes at each end, and only digests are kept. Recording the sender's bytes too would have changed the log's format.
Instead the sender's replay also computes the digest that the receiver's other version would see. It does so only from ten minutes before that version starts.
Plain digests would pass a receiver that forgot to convert, so each version's digests have a salt.
