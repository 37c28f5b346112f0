# A failed step stops only its node

**Problem.** One request to a store with an unchecked `ToInt` stopped all six groups, and again at each restart: the failure
ended the process, and the committed entry was applied anew. A step edits in place, so after a panic the node's variables are
in no state of the design. They could not even be written to a checkpoint.

**Options.** Only the last was built, so the others have no figures.

| Option | Judgement |
| --- | --- |
| An undo log in every edit | Each step pays for what almost never happens. |
| Evaluate all that can fail before the first write | Later expressions read earlier writes, and a panic inside a container is not covered. |
| Replay the node on the loop's thread at the failure | Reading hundreds of megabytes there would cost the host's other groups their leaders. |
| Let the process exit if the node is its only one | `status` could not give the line from another machine, and a supervisor would recover it over and over. |
| Throw the variables away, and rebuild them on the thread that writes checkpoints | Chosen. The log never held the failed step, so the ordinary replay gives the state before it. |

My first version kept no state and rebuilt it for every checkpoint. Then the scrub arrived, which mends a rotten checkpoint from
memory. The node is now rebuilt at once and kept.

**What else had to know.** A failure detector watches hosts, and this host still answers. The node's host therefore tells the group,
and repeats that on each connection. Outputs of earlier steps still leave after their flush; dropping them would have been
simpler, and would have turned good requests of the same batch into unknown outcomes.

**Recursion.** Go's stack overflow is fatal. The depth is an argument of each operator that can reach a recursive one, since
several threads run generated code. The evaluator's limit of 20,000 would have broken designs that the manual allowed to go deeper, and one
high limit would overflow with large frames. The generator estimates each operator's frame from its types, and allows 128 MiB, between 20,000
and 1,000,000 calls. Seven endless recursions in one test process peaked at no more than 211 MB.

**What it costs.** Nothing in a step, and an add and a compare in a recursive call. A node that a supervisor used to restart now stays
stopped until somebody acts. If the disk is found damaged before the rebuild has read it, the host stops, and recovery confines the damage.
