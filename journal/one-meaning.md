# One meaning for the model and the runtime

## The problem

Small designs passed `check`, `split` and `build`, and then hung or broke their property on a real cluster. In each, a resource's
model promised more than the runtime gave, or the runtime never took a step that the model called enabled. For each
difference, either side could move, or the design could be refused.

## What moved, and why

| Difference | Chosen | Rejected |
| --- | --- | --- |
| A refused request blocks the port | The runtime keeps one queue until the oldest request is refused and the node is idle. It then keeps a queue for each connection until they drain. | Queues for each connection always: a map lookup for every request. Trying other connections at each refusal: a design with a branch for each kind of request would make a quadratic number of attempts in a batch. Neither was built. |
| A refused message blocks its lane | After 100 ms the node skips as few messages as it can. | Skipping at once is legal, but loses messages that 0.2.0 delivered a moment later. Letting every branch skip freely makes the first branch discard what the second would take. Delivering out of order breaks the model's order. |
| A second reply | JSON delivers it. For Redis, the model counts what is owed and fails. | Dropping it in the model too: the check would then pass a design whose client misses an answer. |
| `private` globals, and the ports of a node's processes | The model follows the runtime. | Refusing them. A pool of workers on one port is natural, and the project's own test design had one. |
| A message to no node | `check` fails, as the node does. | Losing the message on both sides hides a wrong address. |
| Disarming the witness | The runtime does it before the step is logged. | A held disarm in the model: correct, but "intact" after a disarm is the unsafe direction. |
| A reliable link across a restart | The model loses a suffix at the sender and a prefix at the receiver, and repeats the last message read. | Refusing faults there, which leaves such designs unchecked. |
| `Flushed(x)` after a write, unsplit | The value before the step, as a node has it. | Compiling it as `x` under `--no-split` needs a second meaning in the generator and in `verify`. |

A wrong guess: the first plan let every modelled kill lose the witness. That fails designs which rightly expect "intact" after an
acknowledged arming. `check` therefore explores the split model of a design that writes to `Boot`, which has the exact window. Only the unsplit model
has the coarse rule, which the argument for the flush split needs. It made the store's unsplit graph of `kv.cfg` grow from 3,013,813 states to
5,246,394, so `split` now turns to it only when a history with a lost witness has no other explanation.

## Faults in the comparison of histories

The unsplit model could explain a lost write by a rollback that the split run never had. Comparing again without each such fault
costs a pair of explorations for each, and needs a list of faults that can mask. Instead a fault of the split model is an event that
*permits* the same fault in the unsplit one. It does not require it, since `MayFail` may differ between the two. With `Urgent`, plain
restarts stay free: an urgent step can be prevented only by failing earlier.

## Costs, on the store as it was then

| | Before | After |
| --- | --- | --- |
| States of `kv.cfg`, and of the four other searches with one fault | 9,397,476 for `kv.cfg` | the same |
| States of `rejoin5.cfg`, which has four faults and so several nonces | 2,284,707 | 15,042,265 |

The other bundled designs have the same numbers of states as before.
