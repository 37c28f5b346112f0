# Dividing an archetype by subject

**Problem.** The store's archetype had grown to 75 variables, 23 parameters that were mapped by position, and an `either` of 32 branches, in a file of 1,222 lines.
Macros could already live in other modules, but their variables, parameters and branches could not. So adding a timer took four edits far apart, and every change touched the same file.

| Option | Judgement |
| --- | --- |
| Several processes in one node, one for each subject | It exists already. But their shared variables become globals indexed by node, and the order among their steps cannot be stated. |
| Flatten any `either` that a macro brings into a branch | No new syntax. But it would renumber the branches of existing designs, whose recordings name them by number. |
| Parts with private variables | Raft's subjects are not that separate: an election resets the state of replication, and nearly every step reads the term. |
| Parts that are only a way to arrange the text | Chosen. They are put together before lowering, so no later phase knows of them. |

The parts are named again in the archetype's `either`, and not taken in the order of `includes`. That order is a preference that matters for speed, and some branches belong to no part.

Named arguments carry their mapping, as in `net <- ref links[_] via Link`. Putting the mapping on the parameter was the other way. It would tie a library's archetype to one model of its links.

`Restart` and `Expired` needed no new syntax: they are a macro and an operator of the standard module. The price is that `mutate` no longer drops a timer's restart,
since it leaves the standard modules alone.

**Wrong guess.** I expected macros in two sibling modules to be able to call each other. Each library was checked by itself, so that had to wait until the whole design is known.

The root module is now 174 lines, and the largest part 184. The generated code has the same shape. The walks of every check changed with the text's positions, and all planted mistakes are still caught.
