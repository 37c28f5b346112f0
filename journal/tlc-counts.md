# TLCGet's counts

**The problem.** The counts were updated after each piece of a level, so `TLCGet("queue") > 0` was always true, and a trace specification passed a log that it forbids.

| Option | Outcome |
| --- | --- |
| Refuse the counts outside postconditions | Not built. Trace specifications commonly read the queue in a property. |
| Keep them exact with many workers | Not built. TLC's own are then a race. |
| One worker, which counts when TLC's does | Chosen, only for checks that read them. |

TLC counts each successor before it makes the next, and this search makes all of a state's successors first. So an action may not read a count.

In a temporal formula TLC evaluates a state's atoms each time that a step leads to it, and again after expanding it. The graph here has one value for each state, the last of those.
The search also evaluates the others. If an atom has had both values, only a violation that shows after finitely many steps is reported, and any other verdict is refused.

TLC also evaluates constraints on a state that it has seen, and invariants again if a constraint fails. That is now done for models that use `TLCGet`, `TLCSet` or `Trace`. `Trace` is rebuilt from the search's origins at each reading, which costs the state's depth.

120 random specifications read the counts, the level and `Trace` in invariants, constraints and properties. 111 gave TLC's verdict, with its number of states where they passed; 9 with temporal formulas were refused, and none differed.
