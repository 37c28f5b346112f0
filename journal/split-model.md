# The split model as a transformation

**Problem.** The model checker, the exporter and `instep split` all need crashes, buffered disks and held
outputs. Teaching each of them would mean three meanings of one thing.

**Choice.** `internal/fault` rewrites the lowered design and adds ordinary processes and variables. As a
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
