# Testing a resource against its model

**Problem.** A standard resource is a mapping macro and some Go, and the macro must allow all that the Go does.
Assertions written in Go (no duplicates, order for each lane) would be a third description, free to drift from the macro.

**Choice.** One design, `e2e/testdata/probe`, does to a resource whatever a command says. A test runs a seeded script on
real processes, with kills, and writes the commands and answers into a module. The model checker then searches the same
design, with the real macros and fault steps, for a behaviour that gives those answers. Search is too slow for
recordings, but each of these tests, with up to 200 commands, took under 3 s with its cluster.

A search that always succeeded would prove nothing, so each test appends impossible answers (a duplicate, a
skipped message on a reliable link, a clock that goes back) and requires that the search fails.

Clock readings and nonces are renamed to small numbers first, keeping order and identity.

**Found.** No resource left its model. The manual told model clients to count `seq` from 0, while real ports count
from 1; the model allows either, and the manual now says so.

**Not covered.** Power cuts, partitions and a full lane of a lossy link.
