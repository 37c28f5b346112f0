# Making the store's model small enough

**Problem.** One election, a write, a crash, a second election and a read take about 50 steps in the compiled design,
and the flaws that matter most take over 100. A free search was not tried; it was expected not to finish.

**Every state.** Running local work at once (`Urgent`), keeping one node cut off, and lanes of one message gave 7.9
million states in 11 s on 8 cores. `Urgent` derives each branch's guard from its statements. Copying the guards into a
constraint would have gone stale without notice when the design changed.

**Random walks.** With plain budgets, 3,000 walks at five nodes never served a request: they spent their timers and faults
first. With unlimited timers they stayed in elections. Timers now gain a firing only when no message can be delivered, and
faults and requests are paced by committed entries. Then 2,000 walks reached a rejoin, a rebuilt node and a forgotten id.

**Walks were not enough.** Ten mistakes were planted. With 2,000 walks of each size (two runs were cut short at 25 s) and
the first plots, five were missed: a read with no round, a read on an earlier round, a confirmation by an unsure node, a
vote for a campaign that did not name the nonce, and an acknowledgement counted for any entry. `kv.cfg` was not part of
that trial. Plots now find each in 3 s or less.

| Mistake | Found by | States in the counterexample |
| --- | --- | --- |
| committing an older term's entry by counting | `walk3.cfg`, after 711 walks | 86 |
| serving before the first commit | `leaders.cfg` | 48 |
| a read with no round, or on an earlier round | `rejoin3.cfg` | 71 |
| request ids missing from the snapshot | `snapshot.cfg` | 49 |
| a restarted node is sure at once | `rejoin3.cfg` | 41 |
| any join entry makes a node sure | `rejoin3.cfg` | 60 |
| an unsure node confirms a read | `rejoin3.cfg` | 80 |
| an unsure node answers any campaign | `rejoin5.cfg` | 101 |
| an unsure acknowledgement counts for any entry | `rejoin5.cfg` | 104 |

The plots were written with these mistakes in mind, so the table shows that the model can fail, not that it finds the unknown.

**Five nodes.** Neither plot finished in 15 s (about 3 million states each), even without buffered disks. They finished once
messages were delivered at once, in a fixed order, with no skipping. They then still missed both mistakes, because the
cut-off node read old messages and stepped down. A scene can now drop a node's waiting messages.

**Result.** No violation was found in the store's design, in any configuration or in 20,000 more walks at five nodes.
