# Full boxes deadlock nodes that must send before they can take a message

**Open.** **Found by** an independent tester (a model), beside [a bug that is fixed](bug-a-full-outbox-stops-receiving.md).

**How it shows.** Two plain nodes answer each message in the step that takes it. Once both boxes and both outboxes are full, neither can step. So it is for any cycle of nodes, and for nodes that send all before they read.
`check` passes, since its boxes have no bound. `verify` passes, since the nodes are right to wait. Nothing is lost.
The same happens if a `with` over very many values comes before the `either` that sends or receives, since [such a choice waits as a whole](bug-a-full-outbox-tries-every-choice.md). Put it in the branch that sends.

**Ways that were weighed.** None was built.

| Way | Why not |
| --- | --- |
| A step that takes a message never waits | In a pipeline with a slow or dead last stage, the stage before it would fill its memory. |
| Such a step has more room than others | It moves the deadlock. A design that needs more messages under way than any bound cannot run within one. |
| Bound the model's boxes | Its constants are far smaller than the deployed ones, so it would never reach `capacity`, and a bound of one would fail right designs. |
| Report it | One node cannot tell it from a slow reader. It takes a search for a cycle over all nodes' states, and would not end the wait. |

**Way out.** Let the design bound its messages under way, as by a window of unanswered requests, or give a larger `capacity`.

**Tests.** `TestNodesThatSendAsTheyReceiveGetPastFullBoxes` and `TestAChoiceAmongManyValuesDoesNotKeepANodeFromReceiving` in `ops/cluster`, which are expected to fail.
