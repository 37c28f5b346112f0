# Mutating a design

**Problem.** The store's planted mistakes were written by the author of its checks, and four of eight written by someone else built.
Nothing told an engineer what their own properties could not see.

**The IR, not the text.** A change to the text of `Majority` changes the invariants that use it, and the mutant passes by
agreeing with itself. The nodes get their own copies of operators instead. A mutant is keyed by source position, so it changes
every expansion of a macro, as an edit would. It is made before faults and urgency are added, since those are derived from the steps.

**Order.** One run of the store's checks took about 380 s of one core, and it had 1,241 mutants. Running each to the end would take
four hours on 32 cores. Three things cut that. One probed run of each check says which places it evaluates. Each mutant gets a short
turn in every check before a long one in any. And checks are ordered by their share of kills so far, over what a run costs. Of 78 mutants of `OnAck`
and `Commit`, 33 were settled by the turns of 0.15 s and 16 more by those of 1.5 s, on a busy machine.

With the store's 17 later checks, `--quick` killed 49 of those macros' 63 mutants in 78 s on 8 busy cores, after 110 s for the probed runs.

**Survivors stay dear,** since only a whole run shows that one survives. Running several at once was considered and dropped: one that
stops progress hides the others. Accepted survivors are therefore not run again.

**States without end.** Dropping a guard can make a counter unbounded. Such a mutant never passes, but nothing shows it wrong,
so it is neither killed nor a survivor. Its search stops at four times the design's states or depth, and it is listed as undecided.
