# Repair without an operator

## The problem

A dead machine's groups stayed short until a person acted. Two more deaths in its cell stopped them.

## Who acts

There is no registry, so no leader to do it. Each supervisor asks its own hosts every 3 s which peers they have no link to, which costs no traffic between machines.
After `repair_after` it runs `instep repair`. Only the first peer of the silent machine that answers goes on. That choice saves work, and safety does not rest on it.
The repairer watches all hosts for up to 10 s more, and then makes one change of the roster, as `resize --remove` would.

| Rule | What keeps it |
| --- | --- |
| One node of a group at a time | Each of the machine's groups has all its other nodes sure. A node that is being rebuilt is not. |
| Never one of the last copies | Each of those has [the progress that its group had](bugs/repair-counts-a-node-that-has-no-data.md) when the repairer began to watch. `resize --remove` asks the same of a majority. |
| Only in a group that serves | The same status |
| Never while many are silent | At most one machine, or a tenth of those with nodes. A majority of the machines must answer. |
| Only if the design allows for lost disks | Every role reads `Boot`. |
| Two repairers make one change | The rules are judged inside the compare-and-set on the roster. If the two reach different hosts first, their rosters are rivals, and [the fence](moves.md) lets no node start on one that a peer refuses. |
| A node counts in one place | That fence: every other member refuses the old host first. |
| A blank node opens no group | After the fence, the new host starts only if a peer serves in each of its groups. |

The first draft judged the rules once, then wrote the goals, and forked in a second change. A rival could come between, and a machine that returned between the two was left draining.
It also let the blank node start whenever the fence held. The test of rival repairs cuts the group's power at that point, and fails without the last rule.

## What is left

- A node that has started in a serving group counts as present from then on. If the group loses power before it has caught up, it is one of the disks that `old_disks` allows for.
- Two machines of one group that die together are not repaired, since the fence needs both removed at once. That pages.
- If the repairer dies after its change, the nodes arrive by themselves, but `status` says that a resize is not finished until someone runs `resize`.
- The repaired machine is forgotten, though it may only have been off. To keep it as a spare would leave a dead machine that a change of level or of authority waits for.
- A repair cannot be called off. A machine that returns in time [keeps its copy](bugs/repair-strands-a-last-copy.md), which an operator can give to the new host with `reclaim`.
- Rival rosters, which need a partial partition, must be settled by hand. No test makes them.

## Figures

Five machines, three spares and `repair_after = "3s"`, under a light load that is judged for linearizability. One loses power, the next hangs, and the third loses power.
Their groups were whole after 9.1, 17.8 and 8.3 s, with 1,000 keys. The verdict was a pass each time.
