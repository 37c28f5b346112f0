# Commit and abort for a user's resource

**Problem.** A step may read a resource and then meet a false guard. The runtime's own interface hides that: it peeks at
the k-th unread value, and consumes on commit. A user's queue is easier to write with reserve, commit and abort.

**Options.** Calling `Abort` whenever the step backtracks does not work: a step can give up only its latest reads and keep
earlier ones, which are already in its record, and a second `Read` might answer differently. So the adapter keeps what
it reserved until no step is running, commits reads one at a time, and aborts the rest once.

Writes are not part of that transaction. They are held outputs, delivered after the step is recorded, so they need no
abort and cannot get ahead of the recording. The price is that a later step can read before the write arrives.

**Values** cross as JSON, through the JSON port's codec. Typed accessors would be faster, but the generated types'
names change with the design, and the codec already checks a value against the design's type. This was not measured.
