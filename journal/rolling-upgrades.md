# Checking an upgrade before making it

**The problem.** Two versions that each pass their checks can be wrong together. The smallest case is in the tests: one version keeps euros, the next cents,
and a message between them is misread.

## The model

| Option | Why not |
| --- | --- |
| The user writes the mixed model, with a variable for the version | It is the work that nobody does, and it would not be the code that runs. |
| Two sets of processes, with a refinement mapping | Properties that name `pc` or a variable would see half of the nodes. |
| Tag each message with its version | The design's own properties and clients look inside messages. |

None was built. Each step has the code of both versions under a ghost, as one more transformation beside faults and splits. Everything that the
properties see is in the new version's form. Old code has its own copy of a variable only where the versions differ, and the new variable then follows it through the
migration. So each state of an old node also tests the migration, and the step that upgrades a node is a plain restart.

**Unreadable messages.** A real node loses a message that holds a literal which it lacks. On a lossy link the model would call that safe, and it is:
the group only stands still. But that is the very case of a new command without a gate. So a message of a known kind that cannot be read is a violation,
and only one of a wholly new kind may be lost. The store with `DEBIT` left out of `NewCommands` was refused after 9 walks and 2,403 steps.
A field that the leader fills in at once broke `LogsMatch` after 8 walks; held back by a level, it passed.

**Bounds.** Three nodes have seven mixes at the start, and a restart for each old one. No check of the store with several nodes stays exhaustive, so each gets a share of states and then
walks, and the output says which. With 2 million of each, the store took 19 to 21 minutes of CPU on a busy machine, for `DEBIT`, its reversal and a new field. That was more than its own
checks, so the shares were halved, and a new field then took 8 minutes. Run one after another, the configurations kept few cores busy; eight now run at once.

Checking the upgrade to `DEBIT` later took 35 minutes of CPU on a busy machine. Of those, 23 were the new design's own checks, which were already remembered, and 12 the mixed models.
The folder now remembers a pass of those too, so `--check-only` and then the upgrade search once.
A profile showed much compiling: each of eight configurations had all eight workers, and each worker compiles the model for itself. They now share the workers out.
One run of each, in turn, on a busy machine:

| Workers for each configuration | CPU seconds | Wall seconds |
| --- | --- | --- |
| 8 | 1,001 | 94 |
| 2 | 290 | 40 |
| 1 | 194 | 27 |

**A guess that was wrong.** The step `Upgrade` first ignored `MayFail`, so that no node could be spared. The store's rule that a group heals in a lull
relies on it. It is now obeyed if it reads the state, and ignored if it is a constant.

## The store's gate

The level rides on the join entry, which every leader appends anyway. An entry of its own would have shifted each index in the exhaustive plots as soon as a user added a command.
A new leader does not know the level at the end of its log, so an entry says "at least" or "down to". With a command added, all the store's checks still pass unchanged.

A leader takes the command as soon as the entry is in its log. Whatever is behind the entry commits only if the entry does.

Lowering the level drops the applied log in the same step. Waiting for the usual compaction would need two more stored variables. The price is that a follower which lags at that moment needs a snapshot.

An old node stops at a label, and not by an assertion, which the model of a reversal could reach. `level` was first `@lazy`; no bounds of the
split check reached its hard case, and it changes so seldom that `@durable` costs nothing.

## The procedure

The tool keeps no list of what it has done. At each look it asks the hosts what they run, so resuming, reversing and a returning machine are one loop.
A host's version is a file that `bin/node` reads as it starts, before it takes any lock. So supervisors and service files did not change, and a
host that is killed at any moment starts as the right version, after the old one has settled its log.

Locally, 12 groups of 5 in 12 hosts gained a field under 20,000 requests a second. The upgrade took 32 s with its build, and the load ran for 25 s of that: no error, no unknown outcome, and a longest gap of 98 ms.

**What it costs.** Whoever has the admin token can now send a binary. The folder keeps two binaries, and the sources of every version.

## How a group changes its level

| When | The store |
| --- | --- |
| Some replica of the group has not said that it knows the command | Answers `ERR command is not enabled: not every replica knows it`, and does nothing. An old host answers `ERR unknown command`. |
| All have | Commits an entry that raises the level, and takes the command behind that entry. `upgrade` waits for this. |
| An old node meets that entry | Stops there, with the role `outdated`, until it is upgraded. |
| The upgrade is reversed | First commits an entry that lowers the level. Each node drops its log up to there, so the old design meets no `DEBIT`. The balances stay. |

## On real machines

Six machines of 2 cores ran 24 groups of 5 in 12 hosts, and a seventh ran `instep judge` for 200 s at about 9,500 requests a second. The models had been checked
beforehand, so the upgrades were `--unchecked`. To place each fault, the command was paused after its third round of restarts.

| Step | Outcome |
| --- | --- |
| `DEBIT`; one machine loses power half way | Exit code 3 with the other ten hosts upgraded. `DEBIT` is refused as not enabled. |
| That machine returns with an empty disk and the old binary | The same command finishes in 5.4 s, and `DEBIT` works. |
| `--reverse`, with 20,000 more requests a second for 25 s | 30 s. That load had no error and no unknown outcome, a longest gap of 191 ms, and a p99 of 89 ms. The debited balance stays. |
| The field `expires`; another machine loses power half way | Exit code 3, and the same command finishes once the machine is back. |

The history of 274,692 answered commands was linearizable. Over the whole run, 98 had an unknown outcome, and the longest gap was 351 ms.

The recording had no bad event, but the verdict was `gaps`, not `pass`. `verify --replay` followed 18.2 million events through all the changes, with one gap:
a message that was sent 1.5 ms after the end of what survived the second power cut. The machines' own checkers reported eight more, of nodes that they had no checkpoint to follow from.
A follower opens its logs again whenever a host changes its version, and I suspect that it then met copies without checkpoints. One machine's checker was also dead, since my
script had not flushed its binary before the power cut. I did not find the cause. The same steps on one machine, with kills in place of power cuts, pass.

A cause that fits the gap of 1.5 ms [was found later](minority-gaps.md), by reading the code.
