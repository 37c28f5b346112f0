# Following real runs in the model

## The problem

Each resource had three definitions, in the model, the runtime and `verify`, and only examples compared them. Designs that passed every check
granted a lock twice, or hung.

## Choices

| Question | Chosen | Passed over |
| --- | --- | --- |
| What is a run compared with? | The output of `check.Load`, stepped by the evaluator. Clients and faults are its own processes, told what to do through a ghost variable. | `verify`, which has its own idea of a resource and had passed the wrong runs. |
| How is a run seen? | A wrapper around the generated machine reads the `@status` variables after each step. | The recording, which has digests and not states, and loses its end in a power cut. |
| How is the model's step found? | Depth first, among successors with the same variables. Drawn designs store all that they read, so there is mostly one. | Sets of states: every doubt about a fault would be carried through the whole run. |
| How are nonces and connections matched? | By a one-to-one pairing that grows with the run. Two connections with one number then fail by themselves. | Giving the model the real numbers. |
| How are many designs compiled? | A hundred in one package, with prefixed names, by the compiler and linker directly. A design took about 0.25 core-seconds in all. | A package for each under `go build`: 0.5 core-seconds, and a build cache that grows. Both figures are from a busy machine. |

## Wrong guesses

- Two actions with the same visible effect and different sends made the search go back too far. Each action now stores its number, and each boot draws a salt for its messages.
- Under fairness a modelled restart cuts every lane of a lossy link anywhere. Listing those ways did not end in 15 minutes, so designs with such a link and faults are drawn without fairness.
- Several first disagreements were the test's own: a process that dies while it recovers may leave no mark, a copy of a wiped disk is a wipe, and a slow flush is not rest.

## The large run

Of 100,000 designs, 97,957 agreed, 2,022 were refused, 17 were undecided and 4 disagreed. Those four were a mistake of the test, and agree now.
The run was made before `for` and the optimiser existed.

## Does it find the known mistakes?

The same test on release 0.2.0, with 2,000 designs: 1,364 disagreed. This table has those with just one of the features that were suspect.

| Feature | Designs | Disagreed |
| --- | --- | --- |
| none of them | 111 | 0 |
| a guard on a request | 46 | 43 |
| a guard on a message | 26 | 14 |
| two ports | 10 | 10 |
| a second reply | 9 | 5 |
| a `private` global | 34 | 28 |
| nonces compared* | 14 | 12 |
| a loop of labels with a `skip` branch | 41 | 29 |
| `Boot` | 105 | 1 |
| a message to no node* | 3 | 1 |
| a second process's port* | 1 | 1 |
| a client that writes a node's global* | 2 | 1 |
| a capacity | 9 | 0 |

\* These are rare, so their designs may have other suspect features. Only disagreements of the expected kind are counted.

A capacity shows only together with a guard. With the mended code, but without the model's capacity and the early disarming of the witness,
5 and 2 of 1,200 designs disagreed. The test cannot see starvation, since its designs come to rest, nor mistakes of `split`, the stamps or the gate.

## What it found that was new

| Difference | Mended in |
| --- | --- |
| A restarted sender has its whole capacity again, beside its old unread messages. | The model. Dropping the old messages at the receiver leaves a moment in which both are there. |
| A step that read from its own full lane could not send on it. | The runtime |
| The processes of a node share a lane, so one's message can hold up or lose another's. | The model |
| In the model a step could read a message that it had just sent. | The model, which fails there. Delaying each send to the step's end would cost every design a variable. |
| A reliable link whose first view was `LinkLength` was refused. | The layout |

Two more came from asking what "no fair step is enabled" means. A link could not lose its last message, though a real one loses all that is sent
before the hosts connect: checks of liveness now have the step `Lose`. It has a budget, since endless loss would defeat even a design that sends
again. And the model's flush was fair after a lazy write, which no real node flushes.
