# The split model as a transformation

**Problem.** The model checker, the exporter and `instep split` all need crashes, buffered disks and held
outputs. Teaching each of them would mean three meanings of one thing.

**Choice.** `internal/model/fault` rewrites the lowered design and adds ordinary processes and variables. As a
check, the store's `snapshot.cfg` was exported and run in TLC, which gave the same 321,769 states and depth 104
(109 s on 2 workers, against 0.6 s on 8 here).

**Representation.** Variables keep the running values. Each unflushed step adds an entry with the values
*before* it and the outputs that wait for it, so a step that is flushed leaves no trace in the state. A step
gets no entry when no remaining fault can take it back and no `Flushed` view can see it. Beginning and ending
a flush are one step that picks a prefix. These were decided by reasoning; the alternatives were not built.

**Two changes to the first plan.**

- The plan said that nothing addressed to a node survives its restart. The argument for the flush split
  needs the opposite: a send that is held at A while B restarts is, in the unsplit model, sent before the
  restart and delivered after it. So links keep their messages, and may lose them.
- A reboot also takes the witness, so the store's rejoin rule would cover for an early vote or
  acknowledgement. A restored copy that has the last flush keeps the witness and still loses the tail. That
  became its own kind of fault, the crash, and it is the one that the splits are judged with.

**Random designs.** The first generator made controls (every output early) that were refused for only 5 of
24 seeds, below the quarter that the test asks for. Many handlers changed no state. With at least one
assignment in each, it was 10 of 24.

## What the argument for the flush split assumes

| Assumption | Used in | How it is kept |
| --- | --- | --- |
| A link may lose any message, including one that a node read before a crash made it forget. | 3, 4 | The compiler refuses a node with a disk that uses a reliable link, an external resource, or a link or port with the design's own macro. |
| Links and ports may delay, and a restart empties a port. | 3, 4 | The standard models say so. |
| Nodes share nothing but resources. | 3 | The compiler refuses other sharing. |
| Reading a timer, a clock, a detector or a nonce promises nothing to other nodes. | 3 | They give any answer, and nonces are only distinct. |
| A flush covers a prefix of the node's steps, and a crash keeps whole steps. | 1, 2 | One log holds the steps in order, in checksummed blocks. |
| Half a message is a lost message. | 4 | Frames carry their length and a checksum. |
| Recovery flushes what it read before any output. | 2 | The runtime does. |
| A restart may find the witness disarmed, since a held arming or a lost disarming leaves it so. | 3, 4 | The unsplit model allows that after any restart. |

## The argument for the flush split

Take any run of a design with only the flush split. Build a run of the unsplit model from it:

1. Call a step *lost* if a crash takes back its durable write, or that of an earlier step of the same
   node and boot. A node's lost steps are a suffix of its steps in that boot.
2. No output of a lost step left the node. It was held for a flush that covers the write, and a crash
   takes back no flushed write.
3. Delete the lost steps and the flushes. The node now idles until the crash, and restarts with the same
   durable values. The messages and requests that the lost steps read stay unread.
4. Move each remaining output back from its release to its step. It now waits in the channel instead of
   in the node. An output that was still held at a restart is lost in the channel.

Every other node and every client does the same as before, at the same time. So the history is the same.

The argument needs links that may lose any message, so the compiler refuses a node with a disk that uses a reliable link, an external resource, or its own macro on a link or port.
It also needs a crash to keep whole steps in order, which the log does. [The journal](split-model.md#what-the-argument-for-the-flush-split-assumes) lists every assumption.

`instep split --compare` tests the argument on a design, by the comparison below. The test suite does so
on seeded random designs.
