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

## What the test allows and leaves out

```sh
go test ./internal/selftest/conform -run TestRandom -v -timeout 0 -first 1 -designs 100000 -workers 12
go test ./internal/selftest/conform -run TestRandom -v -first 4711 -designs 1    # shows that design, and the run that failed
```

Each seed draws a design with up to four nodes. Its generated code runs on real hosts, JSON ports and channels in the simulator, once without
faults and twice with them. The test then looks for a behaviour of `check`'s model that has the same steps, flushes, restarts, requests and
replies. When the nodes have come to rest, that model must have no step left for them. A design costs about a quarter of a core-second.

| Outcome | Meaning | Allowed |
| --- | --- | --- |
| agreed | The model followed all three runs. | |
| refused | `build` refuses the design, or its model fails on the way. One design in 20 is drawn with something that may be unfit. | 6% |
| undecided | The search gave up after a million successors, as it can after many restarts on a reliable link. | 0.5% |
| disagreed | A run is no behaviour of the model, or the nodes rest too soon. | none |

To cover a new resource or setting, give `internal/selftest/conform/effects.go` a statement that uses it and stores the answer in a variable.

| Left out | Reason |
| --- | --- |
| Steps that a fault takes back | The [argument for the flush split](../docs/splitting.md#why-the-flush-split-is-safe) deletes them. The rest of the run must do without them. |
| At rest, steps that wait for a silence or for a timer not to have expired, and `never` branches | A real node need not take them. |
| At rest, reads of messages that were on a lossy link when the faults ended | They may be lost. |
| Faults, in designs with a reliable link that has long or many lanes | A restart can cut those in too many ways. |
| The Redis gateway, `external` resources, and hosts of several nodes | The designs are not drawn with them. |

## What a node offers after a refused input

| Refused input | What a real node offers next |
| --- | --- |
| a request | The first request of each other connection. |
| a request of a closed connection | After 100 ms, that connection's closing. Reading it drops the requests. |
| a message on a `Link` | The first message of each other sender and lane. After 100 ms, later messages of the same lane; reading one loses those before it. |
| a message on a `ReliableLink` | The first message of each other sender. |
