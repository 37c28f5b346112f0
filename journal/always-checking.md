# Checking all the time

**Problem.** A verdict needed somebody to run `verify` before segments were deleted. Four busy minutes of one group were 48% checked, and across machines no invariant was.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a machine gets the evaluator | `up` and `plan` put the tool in the folder. | Linking it into the node binary. Embedding programs would carry it, and its memory could not be taken back at once. |
| Who checks | One machine for the groups that share five machines, with two stand-ins that go by the age of its reports | Each machine its own logs, and one process for all messages. That needs a coordinator, and sees no whole group. |
| How it gets the logs | It fetches blocks by their place, one to four times a second, from the host or else from a copy. | Reading only copies. In the host layout a log feeds five checkers, so there would be five streams on the hot path. Fetching moves those bytes off it. |
| Processes | A small checker that reports, and a worker in the idle class for each share | One process. A starved or killed replay would then look like a lost machine. |
| Memory | The worker is killed when it and the hosts reach 75% of the machine's budget. | A fixed share, which would make hosts refuse writes sooner. |
| After a failure | It stays until `instep acknowledge`, and the check then goes on from the last checkpoints. | Clearing it at a restart, which would hide it. |

## Figures

On 34 real machines at the target's load, in the host layout ([the run](copying-logs.md#on-real-machines)), two machines were sampled before the faults. Their workers took 0.19 and 0.26 cores beside the hosts' 0.64 and 0.62, which is over the goal of a quarter.
They had 1.8 and 2.2 GB beside the hosts' 1.5. The shares that those machines heard of were within 2 s, except two whose checkers had 2 cores.

A planted mistake that first showed after ten minutes was named, on one heavily loaded machine, after 22 s. On the real machines it took 17 s, five minutes into the run.
The alert had waited for a second replay that explains the event, and for a look at every checkpoint. It now waits for neither, and that was not timed again.

Thirty minutes at three times the target were not run. [Later work](checker-costs.md) cut the polling, and [figures-0.3.0.md](figures-0.3.0.md#the-checker-that-runs-with-the-cluster) has the long runs on one machine.

## What it costs

- A machine that takes a share over replays from the last checked checkpoints, so it is behind for a while. On a loaded test machine that was 10 to 30 s.
- A checker that is alive and starved kept its share, until [stand-ins relieved it](false-gaps.md).
- An idle cluster of 600 processes at first took 1.2 cores more, for the keepers' beats. Keepers now sleep while a log rests.
