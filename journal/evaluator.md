# The evaluator

**Problem.** One evaluator has to give TLC's answers, carry the model checker at several times TLC's speed, and
replay at least 400,000 events a second per core. The first two want values that never change and that
goroutines share. The third wants a table of 400,000 keys to be edited in place.

**Options.** Only the chosen one of each pair was built; the other was ruled out by reasoning.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where names live | A fixed slot for each, captured by closures; a compiled copy of a recursive operator for each depth | Frames passed to every closure cost an indirection on each read, for the sake of recursion alone. |
| Infinite sets | Membership is compiled from the expression's form | A lazy kind of value would have to be forced in every constructor. The price is that `Nat` cannot be stored in a function. |
| Garbage | An arena, and one bit in a value that says it must be copied to last | Chunks that the collector owns: dead values in a live chunk point into older chunks, so none is ever freed. |
| Editing in place | The same bit marks a container that a variable owns, so every copy goes through one function | Persistent versions with undo records: a snapshot that is held for minutes would pin every later edit. |
| Order of strings | By bytes | TLC's order is that of first appearance, which generated code cannot know. The one corpus case that depends on `CHOOSE` still agrees. |

**How it was checked.** A throwaway breadth-first search ran the corpus's safety cases, without those for speed, symmetry and views, on the first
version. Two differed from TLC. One was the search's own fault: it ignored action constraints. The other, `pcal-StackTest`, fails
an assertion in TLC only because the translator writes `self` twice; the file says so itself. Editing in place is
tested against the model's own assignments, on 20,000 random attempts at steps that alias values in every way I could think of.

**Numbers.** One group of the store under load, with kills and snapshot transfers: 18.6 million events, on a busy 32-core virtual machine.

| Version | CPU seconds | Events per CPU second |
| --- | --- | --- |
| First | 24.7 | 750,000 |
| A symbol keeps its digest; the table grows without reading its keys; a bucket is one comparison per slot | 21.3 | 880,000 |

After that the profile is flat.

**Wrong guess.** I first made definitions see the state at the start of a step, as TLC does. The front end had done the same
by rewriting, so that came out again.

**Left.** A set is a sorted array, so adding to a set of n elements costs n in replay.
