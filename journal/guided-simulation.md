# Simulation that reaches deep faults

**Problem.** The abstract Raft of the rejoin rule has six planted flaws. A hand-written Go walker, tuned to that
protocol, meets the last three once in 46 to 114 million steps. The evaluator takes 10 to 30 microseconds for a
step of that model, so the same odds would mean most of an hour on one core, and nothing may be tuned to one protocol.

**What was tried**, with five nodes and no bounds. Runs were short and seeds few, so the rates are rough.
`reask` and `anyentry` were the test; "best projection" means that I chose by hand which variables a trait looks at.

| Variant | Result |
| --- | --- |
| Weights for each walk, partitions, stubborn actors, eager steps made rare | The three easy flaws in 500 to 330,000 steps. None of the others in 2.5 to 4.6 million. |
| Restart from states with new traits: all actors at once, and pairs, over all variables | Nothing in 3 million steps each. Every table filled to 65,536 traits, so nearly every state was new. |
| Traits of pairs, over a few variables drawn for each expedition | Nothing in 4.7 million steps each. |
| The same with the best projection | `reask` about once in 3 million. |
| Legs that cling to a rare trait, and favour its actors | `reask` about once in 8 million, `anyentry` not in 33 million. Fourteen settings made no clear difference. |
| Small bounds in the configuration (2 terms, 3 entries, 4 restarts) | One hit in 30 runs of 300,000 steps. I had expected this to be the large win. |
| Traits of one actor, whose numbers are compared with the matching ones in unowned variables | `reask` in 40,000 to 140,000 steps in 5 runs of 12. |
| An actor's trait counts what it has done since it fell behind | `reask` in 3 runs of 3, against 0 of 3 without. Still no `anyentry` in 24 million. |
| Keep the state with the fewest eager steps; a horizon of 80; trial walks that use what they have learnt | `anyentry` in 8 runs of 18, of 15 s each. |

**Why the pairs failed.** In the double-vote flaw the first leader must lose its disk before the second is elected.
At that point nothing in any pair shows that it ever led, so the last three steps had no new trait to reward them.
The set of messages sent does show it. The trial walks find which of its numbers take their values from which of the
actors', so no names are matched.

**A wrong guess that cost the most.** I tuned weights for several rounds while the real fault was in the trial walks.
They chose uniformly, so with some seeds they hardly elected a leader, and traits came out without their comparisons.
It showed as pools of 1,000 traits for some seeds and 5,000 for another. That fix and the horizon went in together.

**Chosen.** The last variant, with the projection drawn at random for each expedition. One expedition in four takes
plain whole walks, for designs whose interesting states are far from the start.

**On the store.** I planted five faults in the store's design and ran `walk3.cfg`. Two (an unsure acknowledgement
counts; the leader counts its unflushed copy) turn up about once in 1 to 3 million steps, with or without the guidance.
One run of 1.5 million steps each suggested that plain walks were far better there; more seeds showed that it was luck.
Making faults 4 to 512 times rarer in every walk found 1 of 6 against 3 of 6, because that configuration paces its faults
already, so a third of walks now leave them alone. The other three (committing an older term's entry, reading without
a round, taking an old round's replies) were not found in 1.5 million steps by either kind of walk.

**Last figures** (seeds 1 and 2, 4 workers, a busy machine; steps until the violation): trusting 3,452 and 1,328;
nobarrier 101,612 and 361,623; uncommitted 31,561 and 76,159; unnamed 519,886 and 2,788,514; reask 146,087 and
3,568,848; anyentry 2,183,738 and 3,827,760.
